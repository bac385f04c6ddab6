# Replacing a mailbox shard's disks as documented lost every file

**Found by** a model, as an independent tester, with 64 MB of chunks and a link of 50 Mbit/s.

**Symptom.** Each node was ready and showed three groups as scrubbed 2 to 5 s after its start, while its chunk store was empty. After the third disk, the store had no chunk and no leader. A new bootstrap announced no loss.

**Cause.** A scrub of an empty directory succeeds. For other groups, readiness covered the rebuild, but the store was not among the groups that readiness counted. The markers, which were the only evidence of a loss, went with the disks.

**Fix.** The store is in [the one list of a node's groups](../chunk-holdings.md), so it counts for readiness. No replica is scrubbed before it has caught up. The evidence is a record at control.
A node whose store has failed is now unready, although its texts continue.

**Tests.** `chunkstore.TestNodeIsNeitherReadyNorScrubbedBeforeItsChunkStoreIsRebuilt`, `chunkstore.TestLossOfTheStoresAndTheirMarkersIsAnnounced` and `operatorcli.TestMailboxKeepsFilesThroughReplacedDisksAndOneSurvivor`.
