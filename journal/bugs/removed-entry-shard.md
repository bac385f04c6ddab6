# Removing an entry shard excluded offline members and earlier invites

**Found by** a model that wrote none of the code, testing operations.

**Symptom.** Every attempt was refused.

**Cause.** A node without a shard sent no topology.

**Fix.** It sends the topology, and serves joins.

**Cost.** None.

**Test.** `entry.TestNodeOfARemovedShardServesTheTopologyAndJoins`.
