# A report past its window kept taking the day's first token

**Found by** a model that wrote none of the code, reading the client. It was reproduced in the simulation.

**Symptom.** An unresolved report of a message over 32 days old was renewed daily. That took the token from a new threat, or from a younger report's renewal.

**Cause.** The client did not check the window, although moderation answers such an attempt with `expired`, and ignores its token.

**Fix.** A report is renewed only within its window. A tester then found that the resend which follows the expiry of the answer still took a token, so no attempt past the window gets one.

**Cost.** None.

**Test.** `client.TestReportIsNotRenewedAfterItsWindow` and `client.TestResendAfterTheWindowTakesNoToken`.
