# A backup needed four times the profile's size in memory

Found by a model, as an independent tester.

- **Symptom:** With 480 MiB of files and a limit of 1.5 GiB, `hush profile backup` crashed the running client.
- **Cause:** The client copied every row, so that a slow output would not hold the profile lock, and the command buffered the result.
- **Fix:** A snapshot reads the store in batches of 1 MiB, and keeps the former value of each row that changes meanwhile. The command streams the result, and a restore reads a large file twice. Holding the lock instead would stop the slots, and a temporary copy needs the profile's size on disk.
- **Cost:** A restore of over 16 MiB derives its key twice. **Open:** the page still holds a whole backup, when it saves or restores one.
- **Test:** `TestBackupStreamsOneStateOfTheProfile`, and `TestLargeBackupIsRestoredFromAFile`, which has the expected failure
