# One entry replica's hung disk stopped all delivery

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** With the file system of a shard's leader frozen, the network delivered nothing for 11 to 12 s, until its rounds timed out.

**Cause.** The replica stayed ready and answered probes, but applied no seal. Its `Sealed` task counted as waiting for input, so it was never overdue, and no other replica was asked.

**Fix.** The task fails once the replica has applied none of its committed commands for 0.5 s. The fetch then moves on. In one run, the slowest text took 4.2 s. The replica's members and workers still move only once it is an outlier, after 3 to 5 s.

**Cost.** A fetch is repeated if a sync takes over 0.5 s.

**Test.** `entry.TestReplicaThatCannotApplyRefusesTheSealedStage`.
