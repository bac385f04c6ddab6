# Moderation's leader answered no report during its own partition

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** While only moderation's leader could not reach the mailbox tier, no report got a verdict, and every node was ready. Likewise, a migration never ended while only the importing shard's leader could not reach the source.

**Cause.** Only a leader does that work, and these two never gave up the leadership, unlike the entry's and mailbox control's.

**Fix.** Both transfer it after 1.25 s without any replica of a group that they need. Moderation needs mailbox control, and each shard that staged the newest committed round. So a shard that has not started, or has drained, causes no transfer.

A tester of this fix cut off two of three replicas. They passed the leadership between them, because each chose the first other member. Each now chooses the next one.

**Cost.** Moderation's leader follows the decisions. While such a group is wholly down, the leadership rotates.

**Test.** `TestModerationLeaderThatCannotReachAMailboxGroupResigns`, `TestLeadershipReachesTheOnlyConnectedReplica` and `TestMigrationEndsWhileTheTargetsLeaderCannotReachTheSource` in `internal/node/server`, which failed before the fix.
