# `cluster apply` made a worker a replica without its key

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** The command printed "Published", and the node then failed with "needs its operator's identity key".

**Cause.** It wrote a configuration only for new nodes.

**Fix.** It adds `identity_key_file` for a node that gains a replica, and restarts that node.

**Cost.** None.

**Test.** `TestApplyMakesAWorkerAReplica` in `internal/app/cli/operatorcli`.
