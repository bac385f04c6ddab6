# A mailbox shard that was not started stopped "Reports answered until"

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** From a shard's publication to its start, the time did not advance, although reports were answered.

**Cause.** It is the least cursor of the listed shards, and only a running shard advances its cursor. The erasure of expired keys waited for the same value.

**Fix.** Moderation asks mailbox control which shards have never taken part in a committed round, and up to which round that holds. An answer is valid for 5 s and for one topology. Ignoring every shard without a cursor was rejected: after a key import no shard has one, and keys would be erased before their reports were read.

**Cost.** With several shards, each moderation replica makes one call a second. For a reporting window after the loss of mailbox control, any shard may hold earlier reports, so one that does not run still stops the time.

**Test.** `moderation.TestUnstartedShardDoesNotDelayTheAnsweredTime` failed before the fix. `TestStoppedShardWithAddressesDelaysTheAnsweredTime` shows that a used shard still counts.
