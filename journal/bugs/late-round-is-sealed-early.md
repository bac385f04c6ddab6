# A late round was sealed before its submissions

Found by a model, in a run of the alert at full size.

**How it showed.** Rounds that opened 100 to 350 ms late refused up to a fifth of their submissions, which had arrived in time.

**Cause.** The held submissions enter the admission queue together. The seal waited at most 200 ms, and the queue refused whatever was older.

**Fix.** The seal of a late round, and of the one after it, [waits while the queue makes progress](../late-rounds.md#opening-the-waiting-rounds-in-order).

**Cost.** Such a round is sealed up to two intervals later.

**Test.** `TestSealsOfLateRoundsFollowTheAdmissionQueue` in `internal/role/entry`.
