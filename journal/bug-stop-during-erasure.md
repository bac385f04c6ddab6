# Stopping a replica during an erasure could crash its node

**Found by** a run of `TestRestartDoesNotPostponeErasure` under the race detector.

**Symptom.** Pebble panicked with "did not find manual compaction".

**Cause.** Pebble v2.1.7 removes a canceled manual compaction from its queue, but not from its cache of the picked compaction. The scheduler then started it.

**Fix.** A compaction is canceled only after the scheduler has ended. The erasure checks its caller's context between compactions.

**Cost.** A stop waits for the compaction of one key range, of about 128 MiB of tables, and for any that precedes it.

**Test.** `pebblestate.TestCanceledErasureLeavesCompactionsWorking`.
