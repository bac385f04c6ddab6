# A node that stayed in the topology erased the only copy of a state

**Found by** a model that wrote none of the code, testing [the fix for departed nodes](departed-node-keeps-keys.md).

**Symptom.** Moderation was bootstrapped again, empty, without one replica. That node returned, and erased the earlier state.

**Cause.** Only a node that had left the topology compared incarnations.

**Fix.** Every node does.

**Cost.** After a new bootstrap, the operator deletes such a replica, even if a survivor kept the state.

**Test.** `removal.TestListedNodeKeepsTheStateOfAnEarlierIncarnation`.
