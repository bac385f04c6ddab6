# A short run let blocks and deletions expire without a notice

Found by a model, as an independent tester.

- **Symptom:** After one `hush read` on day 20, a restore on day 35 lacked a block and 118 deletions.
- **Cause:** The run refreshed only the first entry, whose name a restore took as proof of the whole log. No command waited for the refresh.
- **Fix:** A coverage register states the oldest round of the permanent registers, and commands wait for the refresh. See [the design](../log-coverage.md).
- **Cost:** One more log entry a day.
- **Test:** `TestRestoreAfterAShortRunRecoversEverythingOrSaysSo`, `TestRestoreSaysWhenDeletionsHaveExceededTheLog`
