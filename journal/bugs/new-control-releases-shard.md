# A new mailbox control group let an undrained shard be erased

**Found by** a model that wrote none of the code, testing [the fix for departed nodes](departed-node-keeps-keys.md).

**Symptom.** Every server was restored from before a shard's removal, except mailbox control, which was bootstrapped. Once the loss was accepted, that shard's nodes erased its records.

**Cause.** The new partition map lacked the shard, which control took as proof that it had drained.

**Fix.** For 32 days after an accepted loss, control confirms the removal only of a shard that was added since. A first attempt kept only the shards that control had never seen, but it learns them from the lost decisions.

**Cost.** In those days, a drained shard's files stay too, unless the operator deletes them. The status still does not ask for that shard: its records are part of the accepted loss.

**Test.** `mailbox.TestControlThatLostItsStateReleasesNoUnknownShard`.
