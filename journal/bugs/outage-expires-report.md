# An outage of over two days expires a report that was submitted in time

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** A text is delivered on day 0. Moderation is down from day 25, so rounds stop after two epochs. The recipient reports the text on day 29, and moderation returns on day 33. The verdict is `expired`, and no case opens. If moderation returns on day 31, it is `verified`.

**Cause.** The report window counts rounds that did not commit, and its grace is two days. `holdReportsAfterOutage` protects only the reports that are already stored.

**Options, from reading. None was built.**

| Option | Judgement |
| --- | --- |
| The report states when it was submitted | Any reporter could then extend any window |
| Leave every uncommitted round out of the window | Each abort would lengthen the life of the keys, without a bound. A third party could not check an `expired` without 32 days of decisions |
| Start the two days of grace at the first committed round after day 30 | It changes nothing without an outage, and keys already outlast one, because `planExpiry` follows the committed round. They would stay for 2 more days after it |

The last looks safe. The verifier and `planExpiry` must then agree on that round, which moderation would fetch from the mailbox tier and retain. A mistake there erases a key early, or keeps it too long, so it needs tests with rollbacks of both operators.

**Status.** Open. `TestOutageDoesNotExpireATimelyReport` in `client` is an expected failure.
