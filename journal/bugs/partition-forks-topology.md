# Edits on both sides of a partition forked the topology

**Found by** a model that wrote none of the code, testing [the fix of concurrent edits](concurrent-publish.md).

**Symptom.** Both commands succeeded, and the nodes kept different topologies of one version.

**Cause.** A proposal skipped every replica that did not answer.

**Fix.** `publish`, and the `sync` of a signed edit, adopt only a topology that a majority of the control group's voters holds. They first check that a majority answers, so a refused `publish` signs nothing and leaves no proposal. Voters are counted rather than listed replicas, so that a new replica's wrong address can be corrected.

**Cost.** Without a majority, the command fails after 10 s. An edit that a majority needs in order to run takes `publish --force`, which can still fork. So can a signed topology that is passed on in a bundle or through another operator. `cluster apply` has one directory, and needs no majority.
A replica holds its proposal in memory, so the winner must reach it by gossip, within about a second, before it restarts.

**Test.** `server.TestTopologiesOfPartitionedReplicasConverge` and `operatorcli.TestEditNeedsAMajorityOfTheControlReplicas`. The remaining forks needed [another fix](forced-topology-fork.md).
