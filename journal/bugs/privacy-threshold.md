# The privacy analysis passed small leaks

**Found by** a model that wrote none of the code, reading the journal.

**Symptom.** `hush-bench privacy` accepted any AUC from 0.45 to 0.55 for real against cover traffic. A leak of 0.52 passed with any number of samples.

**Cause.** A comparison had to exceed that bound as well as the significance level of 1e-5.

**Fix.** The significance level alone decides. With 225,000 queries, the bound is now about 0.507. A control must still exceed 0.55.

**Cost.** None in CI, whose run is so small that significance already set its bound, at about 0.56. That run therefore finds only large leaks.

**Test.** `privacy.TestSmallLeakSeparatesClassesOfALargeSample`.

**Still open.** The stratifications were chosen after results above chance, and the members share one process. So a pass is weak evidence about timing on a member's device.
`BenchmarkSendTimes` has neither weakness, but simulates the servers and the handling of messages.
