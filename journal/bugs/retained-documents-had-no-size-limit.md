# Another operator's documents could fill a node's memory

**Found by** a model, by reading, in an audit of each service's checks. No node was run out of memory.

**Cause.** Requests had a memory budget, and what a node retains from them or from a response had only a count. Protobuf keeps unknown fields, so one document could have 64 MiB.
Every node kept a hop's padded keys in each directory, and any number of directories for one epoch. An entry replica kept 256 decisions and the indexes of its recent rounds, and read a stream of digests without a limit.

**Fix.** Keys, directories, topologies and decisions have size limits, and an epoch has at most 256 directories. The entry bounds the bytes of its indexes and of a call's digests, and accepts only the segments that it asked for.
Moderation bounds the rounds that it counts for one shard. No document that a release has signed is near a limit.

**Tests.** `directory.TestPaddedDocumentsAreRefused`, `directory.TestStoreBoundsTheDirectoriesOfOneEpoch` and `entry.TestIndexCacheBoundsItsBytes`. The limits on digests, segments and counts have none.
