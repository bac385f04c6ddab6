# Stopping a replica during an erasure could crash its node

**Found by** a run of `TestRestartDoesNotPostponeErasure` under the race detector.

**Symptom.** Pebble panicked with "did not find manual compaction".

**Cause.** Pebble v2.1.7 removes a canceled manual compaction from its queue, but not from its cache of the picked compaction. The scheduler then started it.

**Fix.** A compaction is canceled only after the scheduler has ended. At first a stop then waited for the compactions of a whole key range, which a slow disk can make longer than the shutdown timeout. The erasure now returns at once. Closing the database ends the scheduler, and fails the running compaction's next write. Failing table writes before the stalled writers had returned blocked their flush forever (`TestFullDiskEndsWriteStall`).

**Cost.** The abandoned compaction is repeated after the start.

**Test.** `pebblestate.TestCanceledErasureLeavesCompactionsWorking` and `TestStopAbandonsTheCompactionOfAnErasure`.
