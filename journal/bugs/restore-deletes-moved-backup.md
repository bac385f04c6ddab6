# A wrong file deleted the only copy of a moving profile

Found by a model, as an independent tester.

- **Symptom:** Restoring another member's backup on a device with an unfinished move deleted `moved.backup`. A crash during a move could also leave that file beside a working profile.
- **Cause:** Any successful restore removed the file, and the file had its final name before the profile was erased.
- **Fix:** A restore is refused unless its file is the moved one or descends from it, and so is a join. The file is `moving.backup` until the database is deleted.
- **Cost:** A profile stores up to 32 digests of 8 bytes.
- **Test:** `TestMovedBackupIsReplacedOnlyByItsContinuation`
