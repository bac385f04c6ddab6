# An outage of over two days expires a report that was submitted in time

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** A text is delivered on day 0. Moderation is down from day 25, so rounds stop after two epochs. The recipient reports the text on day 29, and moderation returns on day 33. The verdict is `expired`, and no case opens. If moderation returns on day 31, it is `verified`.

**Cause.** The report window counts rounds that did not commit, and its grace is two days. `holdReportsAfterOutage` protects only the reports that are already stored.

**Options.** Only the last was built.

| Option | Judgement |
| --- | --- |
| The report states when it was submitted | Any reporter could then extend any window |
| Leave every uncommitted round out of the window | Each abort would lengthen the life of the keys, without a bound. A third party could not check an `expired` without 32 days of decisions |
| Start the two days of grace at the first committed round after day 30 | It changes nothing without an outage, and keys already outlast one, because `planExpiry` follows the committed round. They would stay for 2 more days after it |

**Fix.** The mailbox control group lists its newest 64 outages: runs of at least 12 hours in which no round could store a report, because none committed or a disk was full.
One function gives the oldest reportable round from that list, for verdicts and for the erasure of keys. Moderation stores nothing, so its rollback changes nothing. It fetches the list before it erases a key, and before it answers `expired` for a round that its list precedes.
A list from a rolled-back tier has a longer outage, so it only delays an erasure. A copy in each shard's stream was rejected, because a new shard would lack it.

**Cost.** Keys stay for 2 days after such an outage. An `expired` verdict takes one more call in each round. The tier's version 5 has the list, and moderation treats a tier without the call as having no outage.
A jump of every clock is an outage too. So two tests that jumped from day 29 to 34, and expected erased keys, now commit a round on day 31.
A second outage that starts within the 2 days does not extend them again.

**Tests.** `moderation.TestOutageDoesNotExpireATimelyReport` on a whole network replaces the client's expected failure, which only computed the old rule. `mailbox.TestControlListsTheRoundsThatCouldStoreNoReport`.
