# A node that had left the topology kept its keys and records

**Found by** a model that wrote none of the code, testing storage. It is the rest of [an earlier bug](removed-replica-not-erased.md).

**Symptom.** A replaced control replica, or a removed shard's node, kept running with its whole state.

**Cause.** Every server refuses a node that the topology lacks, so the node never learned of its removal.

**Fix.** Such a node may call the removal service, and no other. Its connection keeps the limits of an unauthenticated one, 16 KiB and 5 s, so a stolen worker cannot send large requests. A node that is refused or isolated fetches its operator's topology there, and asks for the same confirmations as a node that stays.
It adopts that topology only once it has them all: stopping its replicas earlier would cost a reverted edit their clean stop. It then asks again before it erases, so a cached topology erases nothing.
The confirming replicas must also be of its incarnation. A group that was bootstrapped again may lack the state that only this node has.

**Cost.** Each server answers up to 50 calls a second from each operator's removed nodes, which can read that operator's current topology. A refused or isolated node opens about ten connections a second.
A node that never runs again cannot erase anything, and no node deletes its bundle. After a new bootstrap the operator deletes the old replica, even if a survivor kept the state.

**Test.** `removal.TestNodeThatLeftTheTopologyErasesItsReplica` failed before the fix. The other tests of `departed_test.go` show when the files stay, and `transport.TestRemovedNodeMakesOnlySmallAndRareRemovalCalls` shows the limits.
`TestOutdatedRemovalErasesNothing` once failed under the race detector. It gave the removal to a running node, whose peers could pull and commit it, and an erasure needs both to hold that version. The test now blocks that node's answers until its roles have stopped, and `TestCachedOutdatedRemovalErasesNothing` covers a restart.
