# `cluster up` did not return after an interrupted `cluster apply`

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** `cluster apply` was interrupted while it added a shard. `cluster up` then waited until its timeout, because the new replicas had "no state yet". Without `--detach` it stopped the cluster, and `apply` cannot be repeated on a stopped one.

**Cause.** Only `apply` knew of its own unfinished work. `up` started every node of the signed topology, although the running nodes might lack that topology, and the new ones their configuration or initial state.

**Fix.** `up`, `start` and `restart` first complete an interrupted change, with the same code as `apply`. They give the signed topology to the running control replicas, and sign no later edit. A file lock keeps them from doing so while an `apply` runs. At first, a new node that could not start then blocked every other one, as a tester found. That failure is now a warning (`TestFailedApplyBlocksNoOtherNode`), and skips no other operator's change (`TestFailedChangeBlocksNoOtherOperatorsChange`).

**Cost.** `cluster start NODE` also starts the new nodes of such a change.

**Test.** `TestUpCompletesAnInterruptedApply` in `internal/app/cli/operatorcli`, on real processes. Before the fix, `up` timed out after 3 minutes.

[Reverting a failed `apply`](reverted-apply.md) had a related fault.
