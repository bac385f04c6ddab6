# `cluster apply` left the keys and records of removed nodes on disk

**Found by** a model that wrote none of the code, testing [the erasure by departed nodes](departed-node-keeps-keys.md).

**Symptom.** After the replacement of a replica, `data/NODE/control` stayed complete.

**Cause.** The command stopped a removed node at once, and only a running node erased anything.

**Fix.** The command marks the node in `run/NODE.removed`. It then asks, under the node's name, for the same confirmations as a running node, and erases the replicas. That also covers a node that was dead. `up`, `start` and `restart` do so for a change that they complete.

**Cost.** The command takes a few seconds longer, and a minute if a replica does not confirm. It then keeps the files and warns, and the next `cluster apply` continues.

**Test.** `operatorcli.TestApplyErasesARemovedNodeOnceItsSuccessorHasTheState` and `TestApplyKeepsARemovedNodeUntilEveryReplicaConfirms`, which failed before the fix.
