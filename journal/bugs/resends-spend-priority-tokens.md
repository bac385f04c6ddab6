# The resends after a loss by the servers spend the day's priority tokens (open)

**Found by** a model, as an independent tester, on real processes.

**Steps.** A member reports three threats, which are verified. Back up the mailbox tier. A day later, restore it and accept the loss. The member runs `hush reports`, and a moderator closes the three cases.
One flooder reports texts of four senders as threats. The member then reports its first threat of that day.

**Symptom.** The case is fifth in `hush mod queue`, behind all of the flood. Without the loss it is second. It has no token, so it is [never renewed](report-without-token-is-not-renewed.md).

**Cause.** `Table.RecoverReports` sets `IsAnswerLost` on every unresolved report. `Tokens.createToken` gives each such resend a token of the current day, although its case still has its priority.

**Test.** `client.TestFirstThreatAfterALossHasTheFirstToken` is expected to fail.
