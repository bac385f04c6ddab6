# An interrupted first `cluster up` could not be repeated

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** After a kill during creation, the next `cluster up` refused the directory, or timed out because replicas had "no state yet".

**Cause.** Nothing told a partial cluster from one whose nodes had lost their disks.

**Fix.** The cluster is built in a subdirectory, and then moved. A kill between those ten renames still leaves a directory that `up` refuses. The first fix used a marker file, and deleted a marked cluster. A tester showed that a stale marker then deleted the keys of a later `provision`.

**Cost.** None.

**Test.** `localcluster.TestInterruptedCreationCanBeRepeated` and `TestCreateKeepsANetworkThatFollowedARefusedCreation`.
