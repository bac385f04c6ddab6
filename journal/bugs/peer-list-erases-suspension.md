# A shard replaced the only record of a suspension

**Found by** a model that wrote none of the code, testing the fixes of the servers.

**Symptom.** After a rollback of moderation and one entry shard, the other shard adopted the first one's newer list, and a suspension was lost.

**Cause.** The fix for [empty shards](empty-shard-admits-suspended.md) took a higher version for a complete list, which a rollback makes untrue.

**Fix.** A shard adopts another's list only if that has each of its suspensions, or a later ruling on that member.

**Cost.** Otherwise it keeps its own list until moderation has merged both.

**Test.** `entry.TestNewerListOfAPeerErasesNoSuspension`.
