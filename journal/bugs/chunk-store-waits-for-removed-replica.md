# A chunk store waited forever for a removed replica

**Found by** a model, as an independent tester.

**Symptom.** One replica crashed while another, running one was replaced. The shard recovered, and its chunk store stayed without a leader. No file could be sent or fetched.

**Cause.** A removed node sent departures only for the groups of `role.ListGroups`, to the node's own Host. The store was in neither. Its removal also skipped the check of the incarnation, so a node could erase the only copy of a store that had been bootstrapped again.

**Fix.** The store is [an ordinary group](../chunk-holdings.md) for departures, confirmations and erasure. A removed node whose chunk disk cannot be read now keeps its records too, and says why.

**Tests.** `removal.TestCrashedChunkReplicaRecoversAfterAnotherWasReplaced` and `removal.TestRemovedNodeKeepsAChunkStoreThatWasBootstrappedWithoutIt`.
