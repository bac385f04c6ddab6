# An interrupted renewal reopened a dismissed case

**Found by** a model that wrote none of the code, testing reports.

**Symptom.** A client stopped during the daily renewal of a threat report, and a moderator dismissed the case. At its next start the client completed the renewal, which reopened the case. The reporter kept `dismissed` after the second review had suspended the sender.

**Cause.** A stored attempt continued without a probe. Moderation had forgotten the reporter, so it took the renewal for a later report with a token.

**Fix.** A resend also continues only after a probe. That leaves a race with the dismissal, so moderation recognizes the reporter by its [stored answer](missed-resolution.md), and repeats the resolution. The same attempt, filed again after a change of leader, has the same round and keeps its earlier treatment.

**Cost.** An interrupted resend waits for the next probe.

**Tests.** `state.TestRenewalDoesNotReopenADismissedCase`, `client.TestInterruptedResendContinuesOnlyAfterAProbe`.
