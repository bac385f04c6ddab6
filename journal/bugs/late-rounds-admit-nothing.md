# Slow links or starved nodes made rounds commit without submissions

**Found by** CI: the `sites` script of `hush-bench` failed twice on a busy machine. 68 and 83% of the submissions were refused while rounds committed, and nothing was admitted for up to 25 s.

**Symptom.** Two reproductions on real processes gave the same figures. One stops each process at random for 60% of the time, 30 ms on average. The other has idle cores, and 160 ms between the sites.
A trace in the client showed punctual sends, a correct clock, and the refusals "the round is not open" and "the round is sealed". The governor was not involved.

**Cause.** Once a round takes over three intervals, each round waits for a decision, and so [opens late](../late-rounds.md). Three constants assumed fast commits.

- A plan had a third of an interval to commit in the control group and then in the shard. After that, the shard had refused the submissions that it held, and the round ran empty.
- The leader sealed 20 ms after it applied the opening, before the followers had learned of it. It waited longer only if the round had fewer members than the last two, which had lost them too.
- A member took the wait for the opening for its own delay, and sent a round early. Its retry then skipped that round, and could meet a skipped round each time.

**Fix.** Each replica measures how long its openings take to commit: the second longest of the last eight, so that an election does not count.

- The control group opens a round less late, and a shard holds submissions longer, by what four such commits exceed a third of an interval. The opening of a later round ends the hold.
- The seal of a late round waits for each replica that has been admitting, for up to 200 ms or three commits.
- The refusal of a held submission says how long it was held.

| One run each | Refused before | After | Send to read p99 before | After |
| --- | --- | --- | --- | --- |
| Processes stopped for 50% of the time | 11% | 7% | 3.9 s | 3.3 s |
| For 60% | 68% | 10% | 23 s | 4.5 s |
| 160 ms between sites | 86% | 30%, nearly all of skipped rounds | Undelivered after 2 minutes | 7.0 s |

Without the earlier opening, the greatest latency in virtual time was 6.0 to 6.8 s instead of 3.6 to 5.3 s, with 40 ms added to each direction of every link.

**Cost.** With 30 ms added, where the old rules just sufficed, the greatest latency rose from 2.6 s to between 3.0 and 4.4 s, because some rounds are now skipped. A replica's failure can delay one late round by 200 ms.

**A second cause of that script's gaps.** A front that returned, or got its first session, fetched rounds that [the chain refuses only after up to 5 s](released-round-mixed-again.md). Later segments waited 0.7 s for them, and now wait 150 ms. Only a unit test has shown this.

**Test.** `failover.TestSlowLinksLeaveRoundsOpenToSubmissions`: 17 to 52% of the texts were read within 6 s, and now 88 to 100%. Each rule has a test in `internal/role/entry/slow_opening_test.go`. `front.TestFetchOfAStaleRoundBarelyDelaysAnOffer`.
The `sites` script no longer waits for idle cores.
