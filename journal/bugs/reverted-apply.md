# Reverting a failed `cluster apply` left the wrong nodes running

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** The nodes that the failed change had added kept running, and those that it had removed stayed down.

**Cause.** `apply` compared the signed topology only with the last one that it had applied completely. After the revert, the two are equal.

**Fix.** It also compares with the nodes' configuration files, which it writes before it starts a node and deletes after it has stopped one.

**Cost.** None.

**Test.** `TestRevertingAFailedApplyStopsItsNewNodes` in `internal/app/cli/operatorcli`.

A tester found that the revert failed if the change had replaced the first control replica, through which it tried to publish. It now skips that replica (`TestRevertingAFailedReplacementOfTheFirstReplica`).
