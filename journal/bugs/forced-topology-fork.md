# A forced or bundled topology forked the network's

**Found by** a model that wrote none of the code, testing [the fix of partitioned edits](partition-forks-topology.md).

**Symptom.** Nodes kept different topologies of one version.

**Cause.** Both ways bypass the majority, as they must if the replicas need the edit in order to run. Gossip compared only versions.

**Fix.** Gossip also compares signatures. A node that meets another topology of its version asks the control replicas of each which they hold, and adopts a majority's. If its own cannot have a majority, or both have one, the number of holders and then the lesser payload decide.
An order by content alone was rejected: one outdated bundle could then revert a published replacement of a replica, and cost the group its quorum.

**Regression.** A node loads its bundle first, and its cache replaced only older versions. So the discarded topology returned at each restart, and could stop all rounds. The cache now wins at an equal version (`gossip.TestCachedTopologyWinsOverABundledOneOfItsVersion`).

**Cost.** About 460 bytes in each pull, in an optional field. The discarded edit must be repeated, which the nodes' logs and that directory's next `sync` say. While unreachable replicas could complete either majority, both topologies stay, because no node can tell which was published.
Members compare only versions, so they keep a discarded entry topology until the next one. No fix was attempted: they cannot ask the control replicas, and would have to let any front replace their topology.

**Test.** `server.TestTopologiesWithoutAMajorityConverge`, `TestTopologyOfAMajorityReplacesAForcedOne` and `TestThreeForcedTopologiesConverge` failed before the fix. `entry.TestMemberReplacesADiscardedTopology` is an expected failure.
