# A restore from during a handover erased the only copy of its chunks

**Found by** a model, as an independent tester.

**Symptom.** Every server was restored from a backup in which a draining shard had moved its addresses and not its chunks. The shard had been removed since, and its restored nodes erased their replicas within 2 s. No loss was announced.

**Cause.** Control knew only from memory that a shard held chunks, and a shard that the topology lacked sent no report.

**Fix.** That is [replicated state](../chunk-holdings.md). The shard keeps its disks, the status names it, and no round commits until it is listed again.

**Test.** `chunkstore.TestRestoreKeepsARemovedShardThatHoldsChunks`.
