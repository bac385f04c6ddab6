# A log entry that spanned a loss was never written again

Found by a model, as an independent tester.

- **Symptom:** A restore lacked a block and 120 deletions, without a notice.
- **Cause:** A register remembered only the round of its entry's last fragment, and a loss did not end the entry in progress.
- **Fix:** A register remembers the first round too, and a loss abandons the unfinished entries.
- **Cost:** One more stored field.
- **Test:** `TestLogEntryThatSpansALossIsWrittenAgain`
