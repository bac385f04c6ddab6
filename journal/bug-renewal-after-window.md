# A report past its window kept taking the day's first token (partly open)

**Found by** a model that wrote none of the code, reading the client. It was reproduced in the simulation.

**Symptom.** An unresolved report of a message over 32 days old was renewed daily. That took the token from a new threat, or from a younger report's renewal.

**Cause.** The client did not check the window, although moderation answers such an attempt with `expired`, and ignores its token.

**Fix.** A report is renewed only within its window.

**What stays.** A tester found that the resend which follows the expiry of the answer still takes a token. `createToken` needs the same check, which was not tried. `client.TestResendAfterTheWindowTakesNoToken` is expected to fail.

**Cost.** None.

**Test.** `client.TestReportIsNotRenewedAfterItsWindow`.
