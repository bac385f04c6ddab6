# Two concurrent edits were both published as one version

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Two administrators of one hop each removed another worker, at the same time and through different control replicas. Both commands succeeded. The replicas kept different topologies, and were ready.

**Cause.** Each replica accepted a version alone, and gossip compares only version numbers.

**Fix.** A replica first passes the new topology through its control group, in the order of the names. Each keeps the first one that it receives, and that one is passed on. Only the winner is adopted. The other `publish` fails, and keeps its edit in `topology.toml.old`. So does one that several versions overtake in transit, which a tester of this fix found.

**Cost.** `publish` takes up to 3 s longer for each replica that does not answer. A shorter wait skipped replicas that were 90 ms away (`TestTopologiesOfDistantReplicasConverge`). `SyncRequest` has an optional field.

Edits on both sides of a partition needed [another fix](partition-forks-topology.md).

**Test.** `TestOnlyOneOfConflictingEditsSucceeds` and `TestEditThatIsSupersededInTransitFails` in `internal/app/cli/operatorcli`, and `TestReplicaReturnsItsFirstProposalWithoutAdoptingIt` in `internal/node/server`, which failed before the fix.
