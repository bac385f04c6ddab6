# A threat without a priority token stayed behind a flood

**Found by** a model, as an independent tester.

**Symptom.** A threat that was reported on the day of a restore stayed behind a flood after 67 hours. After a loss by the servers, so did the day's first new threat.

**Cause.** Only a report that had had a token was renewed. The resends after a loss counted as new reports, and spent the day's three tokens.

**Fix.** Each unresolved threat or harassment is renewed, from the one with the oldest token or with none. Every attempt of a report with a verdict follows the rule for a renewal.

**Cost.** On the day of a restore a report still has no token, because the lost profile may have spent the same one. It gets one in the next day's last 6 hours. That stays open: `TestThreatOnTheDayOfARestoreHasAToken` is expected to fail.
Logging each spent token would end it, but a write to the member's bucket at each report shows the mailbox operator who reports.
If the servers have lost a case, its resend may have no token until its next renewal.

**Test.** `client.TestThreatOfARestoredProfileGetsALaterToken`, `TestThreatBeyondTheDaysTokensIsRenewedFirst` and `TestFirstThreatAfterALossHasTheFirstToken`.
