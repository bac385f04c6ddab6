# A logged deletion erased a text that followed the restore

Found by `TestModel`, with seed 11036 of the mix `clockRestores`.

- **Symptom:** A member restored a backup and wrote to a chat that the lost profile had deleted. If the clock stepped forward before the first connection, the text vanished unsent.
- **Cause:** The deletion spared an unsent text only if its time was later. Without a boot clock, the correction can date a text as early as the backup.
- **Fix:** A text that this process has queued, or that follows an unconfirmed restore, is spared whatever its time.
- **Cost:** None. The time still decides for a text of copied files, or of a confirmed restore, that has survived a restart before the replay.
- **Test:** `TestLoggedDeletionSparesATextThatFollowsTheRestore`
