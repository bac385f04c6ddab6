# A suspension after a warning never reached the reporter, and kept an earlier reason

**Found by** a model that wrote none of the code.

**Cause.** Moderation deleted a reporter with its delivery, and the client stopped probing at any resolution. A reason of 0 meant "unchanged", although the dialog offers it as the general reason.

**Fix.** A reporter who was told "warned" or "dismissed" stays stored until the review ends. A suspension of the member amends the selected closed case and the warned ones, and delivers a second resolution. A suspension through another open case amends nothing, because that would tell one reporter of another report. The newest reason always wins.

**Cost.** Moderation keeps an answer secret as long as its case. The client probes for 30 days instead of until the resolution, at intervals that grow to two days, and each probe shows the exit a time at which that reporter is online. A lost second resolution is not requested again. Reporters whom an earlier release answered get none.

**Test.** `state.TestSuspensionReachesTheReportersOfAClosedCase`, `state.TestLaterSuspensionReplacesTheReason`, `client.TestReporterLearnsOfASuspensionAfterAWarning`, `browsertest.TestSuspensionOfAClosedCaseReachesItsReporter`.
