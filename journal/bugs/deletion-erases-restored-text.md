# A logged deletion erased a text that followed the restore

Found by `TestModel`, with seed 11036 of the mix `clockRestores`.

- **Symptom:** A member restored a backup and wrote to a chat that the lost profile had deleted. If the clock stepped forward before the first connection, the text vanished unsent.
- **Cause:** The deletion spared an unsent text only if its time was later. Without a boot clock, the correction can date a text as early as the backup.
- **First fix:** A text that this process had queued, or that followed an unconfirmed restore, was spared. That missed a restart with copied files or after a confirmation.
- **Fix:** Each envelope stores its [origin](../order-after-a-restore.md), and a text that follows the copy is spared whatever its time.
- **Cost:** The time still decides for a text of a file system's snapshot that has survived a restart before the replay.
- **Tests:** `TestLoggedDeletionSparesATextThatFollowsTheRestore`, `TestLoggedDeletionSparesATextThatFollowsTheCopy`
