# A replica that the topology removed was never erased

**Found by** a model that wrote none of the code, testing storage.

**Symptom.** Forty days after its control replica had moved, a mix worker still held 75 private keys. The control nodes of the mailbox tier still held the records of a removed shard.

**Cause.** Erasure ran only inside a started group, and nothing deleted the directory of a group that a node no longer starts.

**Fix.** Package `internal/node/removal` deletes it. The node's own topology is no proof: it can come from an old bundle, or be newer than restored disks. So every current replica of the group must confirm, after a read barrier, that it holds the same topology, is ready and scrubbed, and no longer counts the node as a member. For a removed shard every control replica confirms, and the mailbox tier's must show that the shard owns no address. Directories that earlier releases left are erased in the same way.

A node that has left the topology altogether needed [another fix](departed-node-keeps-keys.md).

**Cost.** A new service between one operator's nodes. While one confirming replica is down, the files stay.

**Test.** The three tests of `internal/node/removal`. Each timed out before the fix, and each also checks a case in which the files must stay.
