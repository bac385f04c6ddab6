# A member was shown as caught up before it had read

**Found by** a model, as an independent tester, with a partition of an entry shard.

**Symptom.** A member connected to a replica that had just returned. `IsCatchingUp` became false 1.1 s before the texts of the partition arrived.

**Cause.** `SyncRound` was that replica's newest decision.

**Fix.** `SyncRound` is the round before the open one, by the replica's clock, and the first receipt bounds it. See [the read horizon](../read-horizon.md).

**Cost.** A catch-up ends with the index of the round before the connection, which can be a round or two later than before. While no round is decided, a member who connects stays catching up.

**Tests.** `session.TestSyncRoundPrecedesTheOpenRoundOfAnOutdatedReplica`, `TestSyncRoundFollowsTheSignedRoundsToItsTarget`, `TestSyncRoundDoesNotRestOnOneClock`.
