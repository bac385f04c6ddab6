# A killed replica needed `node resume` if another voter was replaced meanwhile

**Found by** `TestApplyKeepsARemovedNodeUntilEveryReplicaConfirms`, which was then changed to pause its replica, and so hid the bug. It kills the replica again.

**Symptom.** Of three voters, B was killed and C was replaced. B never recovered, and the group had no quorum, although C was still running.

**Cause.** After a crash, B needs the answer of every voter. The topology cuts C off at once, and the group cannot commit C's removal without B.

**Fix.** C's node already polls the remaining replicas, to learn when it may erase its own. It now also gives a waiting replica a *departure*, under that replica's nonce: its term, and a bound on what it has committed.
The bound is its commit index if it no longer leads, or has stopped cleanly, and otherwise the end of its log. The end of the log alone would not do: a leader that is cut off appends entries that nobody can ever fetch.
A first version used it for every stopped replica, and so failed whenever C had been the leader and had learned of its removal. A clean stop now records the commit.

C's certificate is revoked, so a departure is never taken as a fact. It counts only if B's and A's logs already reach its bound, and if A is current. A false one can do no more than `node resume`.

| Rejected, on paper | Reason |
| --- | --- |
| Keep a removed voter in Raft until its removal commits | A stolen node would keep its vote, and its address is no longer known |
| Refuse a replacement while a replica is down | The replica can crash just after the check |

**Cost.** One more call each second from a removed node, until its erasure. If C is dead too, two of three replicas have failed, and `node resume` is still needed.

**Test.** `removal.TestCrashedVoterRecoversAfterAnotherWasReplaced`, and `departure_test.go` in `internal/replica/consensus`.
