# Review of rosters, dedicated fronts and the shorter round

A language model that wrote none of the code read the servers' changes since commit 29e50c0, and the changes to their tests. This is no audit.
Unless a test is named, a conclusion comes from reading the code. The client was not reviewed, apart from its queries and send times.

## Found and fixed

Each test failed before its fix.

| Fault | Fix | Test |
| --- | --- | --- |
| The mailbox operator could crash the entry's fronts and replicas. Placement had begun to read that tier's `workers`, which nothing validated, and an unknown name with labelled sites gave the index -1 | Every list of a topology is validated | `TestTopologyWithAnUnknownNodeInAnyListIsRefused` |
| A node that resumed from a pause took its late probes for overload, and for 5 s detected failures later by that pause. A fault test had been given a 5 s wait to avoid this | The overload margin grows by at most 350 ms with each slow answer. The wait is gone | `TestOnlyRepeatedSlowAnswersMakeALongOverloadMargin` |
| A share request to a hop whose topology is not known yet divided by zero | Such a hop has no candidates | `TestHopWithoutAKnownTopologyHasNoCandidates` |
| Rounding could give an offer three queries, and so a panic, with a probability of about 2^-52 | The count is bounded | `TestRoundingNeverExceedsTheQueriesOfAnOffer` |

`TestLossOfAnyNodeDelaysSegmentsUnderTwoSeconds` ran 12 times without the wait, before and after the second fix, alternately, on an overloaded machine. Of 72 failures, 11 cost over 1 s before and 3 after.
The worst cost 1.48 s and 1.13 s. No run failed, so the earlier 2.1 to 3.5 s were not reproduced. The fix was not measured under a real overload, to which it adapts one or two answers later.

## Examined, with no fault found

| Change | Why it holds |
| --- | --- |
| Rosters and a varying P | The plan's digest covers both, and a hop binds one digest for a round (I4). The entry could always choose P. A roster moves tasks only among workers that hold the same keys. A hop can name only its own workers, and can lower P for all, but could stall rounds anyway |
| Opening a round late | Round numbers still ascend, and the limit on undecided rounds applies. A definite refusal still needs a first attempt that no replica has proposed, or the replicated state |
| Sealing before the last admissions commit | Unapplied commands decide only when the seal is proposed. The log's order decides what is in the round, and receipts come from applied state |
| Pipelined staging | A round commits only with all chunks of one count. A leader that chose another count is refused, and its retry adopts the staged one |
| Elections in a fixed order | Only the time of a first campaign changes, and not who may vote or campaign (I8) |
| Extra queries | A key depends on the query's number and the table's digest, and a session's numbers strictly ascend. The front's quota depends on no query's content |
| Dedicated fronts | One refuses every session until it has a shard's suspension list, and checks each session in each round |
| Delayed replies, and the send lead | The member bounds both. The entry could already move its send time by delaying receipts |
| Reports with an altered epoch | Rejection needs the named keys, and a chain that is invalid under them. A client names only keys under which the chain is valid |
| Paired reports | A pair's tag input is no valid content, and a client shows nothing whose report it cannot encode (I1) |
| Data of the first release | Its plans and topologies have none of the new fields, and staged rounds keep their chunk count. The entry is upgraded last, so no old node sees a roster |

## Changed tests

- `TestReplaceShardsUnderLoad` had gone from 250 ms rounds to 500 ms. It has the short rounds again, except on under 4 cores.
- The limit of `TestSilentMachineDelaysTextsByAboutOneSecondAtMost` went from 0.8 s to 1 s. Two runs met the old one, with at most 0.75 s. It was left.
- `TestRotationLeavesNoWorkerIdle` now uses a P that divides a site's workers. With another P, the remainder are spares by design.
- Most command and page tests now run unreplicated. Those that stop nodes, and the end-to-end and upgrade scripts, do not.
- `TestEveryBucketReadsItsRowsAndTheBroadcastRows` is skipped under the race detector.

## Left

- An overdue task that finishes before its copy starts still suspends copies of slow tasks for 30 s on that consumer, as if a copy had lost.
- A starting dedicated front asked one shard for the suspensions. This was [fixed later](bugs/front-waits-for-one-shard.md).
- Any entry node with a `public_address` and no shard now listens on it, even if `fronts` does not list it.
- The entry can open any number of roster streams, each of which polls a hop's workers.
