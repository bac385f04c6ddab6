# An interrupted first `cluster up` could not be repeated

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** After a kill during creation, the next `cluster up` refused the directory, or timed out because replicas had "no state yet".

**Cause.** Nothing told a partial cluster from one whose nodes had lost their disks.

**Fix.** A marker file exists until creation has ended. No command opens a cluster that has it, and `up` creates that cluster again.

**Cost.** None.

**Test.** `localcluster.TestInterruptedCreationCanBeRepeated`.
