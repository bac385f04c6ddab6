# A restore from before a shard's removal stopped the network for good

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Every server was restored from before mailbox shard 1 was drained and removed. Under the current topology no round committed, every node was ready, and `publish` refused to list the shard again.

**Cause.** The restored partition map named a shard that the topology lacked. The rule that a new shard needs new nodes took it for a new one.

**Fix.** A control replica is not ready in that state, and its status names the shard and the remedy. `publish` accepts a shard that holds addresses with its previous replicas, whose disks are intact. The nodes cannot do this alone, because only a signed topology names a shard's replicas.

**Cost.** Rounds stop until the operator publishes.

**Test.** `operatorcli.TestRestoreFromBeforeAShardRemoval`.

**A second case.** Another model restored only the mailbox tier, which then halts. `publish` refused the shard again, and accepting the loss gave its partitions to the other shard, after which the nodes erased the restored records. Control now does not resume while a shard that the topology lacks holds partitions that no listed shard has committed. The status then names that shard, and `publish` accepts it from a halted replica. If its disks are gone, the operator bootstraps it empty. `TestAcceptedLossKeepsARestoredShard` shows this.
