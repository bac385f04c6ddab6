# An old backup returned texts that were deleted for everyone

Found by a model, as an independent tester.

- **Symptom:** A backup of over 30 days showed them in full, for good.
- **Cause:** The only record was the action, which expires from the mailbox.
- **Fix:** Authors and readers log the deletion. A restored copy erases the text if the action has expired.
- **Cost:** Up to 256 more registers in the daily refresh.
- **Test:** `TestOldBackupLosesTheTextsThatWereDeletedForEveryone`
