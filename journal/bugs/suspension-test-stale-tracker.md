# The test of a suspended session failed under load

**Found by** a model, in one run at a load average of 50.

**Symptom.** `session.TestReconnectionAfterASuspensionStartsACatchUp` saw a new `SyncRound` without `IsCatchingUp`. With twelve copies on one core, each failed within 25 runs.

**Cause.** The test set `Status.SyncRound` to 1, and left the `syncTracker` at the present. If the next `Welcome` had a later decision than the first, the tracker's value was published before the catch-up began. A real suspension leaves both in the past.

**Fix.** The test sets the tracker too. Its assertions are unchanged, and it passed 480 of 480 such runs.
