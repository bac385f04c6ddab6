# `hush cluster status` named a long-decided round as delayed

**Found by** a model, as an independent tester, after it restarted all 144 servers.

**Symptom.** The status named round 1409 as delayed, when round 1444 had been committed.

**Cause.** The diagnosis blames the first task of the oldest round that has a running task. A request for a round from before an outage starts tasks that wait for their inputs until the round's timeout, up to 14 s later. They delay nothing.

**Fix.** The diagnosis ignores a round that is more than three rounds before the newest committed one. Slow replies still show, in the newer rounds. `hush node status` still lists every task.

**Test.** `localcluster.TestDiagnosisIgnoresTheTasksOfALongDecidedRound`.
