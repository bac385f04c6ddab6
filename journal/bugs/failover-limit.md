# One silent worker can cost over 0.8 s (open)

**Found by** a model that wrote none of the code, reading the tests.

**Symptom.** The limit of `TestSilentMachineDelaysTextsByAboutOneSecondAtMost` had been raised from 0.8 s to 1 s. With 0.8 s it fails 2 of 9 runs, at 0.82 s and 0.83 s, both for a worker that also serves shares.

**Cause.** Not diagnosed. The test runs in virtual time, so the machine's load is not the cause.

**Fix.** None. The other six faults that had this limit met it in all nine runs, and have it again. The worker keeps 1 s, and the promise is 2 s.

**Cost.** None.

**Test.** `failover.TestSilentMachineDelaysTextsByAboutOneSecondAtMost`.
