# An interrupted `cluster apply` or `node bootstrap --keep-state` could not be repeated

**Found by** two models that wrote none of the code, testing the operator's tools.

**Symptom.** A second `cluster apply` printed "Published", and left the new shard without state. On a node with two Raft groups, a second `bootstrap --keep-state` stopped at the group that the first had finished.

**Cause.** `apply` found the new nodes by comparing with the signed topology, which the first run had replaced. `bootstrap` could not tell its own unfinished work from an incarnation that had already run, which it must refuse.

**Fix.** `apply` keeps the earlier topology in `run/` until it has finished, and each of its steps can be repeated. It first stops a new node, which `cluster up` may have started empty in between. `bootstrap --keep-state` leaves a marker with the incarnation, which the replica's next start deletes.

**Cost.** None.

**Test.** `TestRepeatedAndOutdatedChanges` in `internal/app/cli/operatorcli`, and `TestSurvivorBootstrapRepeatsUntilTheFirstStart` in `internal/replica`. Both failed before the fix.
