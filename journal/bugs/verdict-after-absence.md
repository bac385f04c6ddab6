# A reporter who was offline for 30 days never got the verdict

**Found by** two models that wrote none of the code, testing reports and everyday use.

**Symptom.** The report stayed `submitted`, and each `hush reports` timed out and listed nothing. It also timed out during a suspension.

**Cause.** The verdict had expired in the mailbox tier. Moderation answered each resend `expired`, which the client ignores if the first attempt was in time. The command waited for every verdict before it printed any report, and no wait noticed a suspension.

**Fix.** Moderation [repeats the stored answer](missed-resolution.md). An `expired` resend ends the attempts and the wait. `WaitVerdict` and `RefreshReports` return `ErrSuspended`, and the command prints the stored reports whether or not the answers arrived.

**Cost.** `WaitVerdict` can return a report that is still `submitted`, if moderation has no record of it.

**Tests.** `client.TestExpiredResendEndsTheWaitForAVerdict`, `client.TestSuspensionEndsTheWaitForAnswers`, `moderation.TestResendGetsTheAnswerThatItsReporterMissed`.
