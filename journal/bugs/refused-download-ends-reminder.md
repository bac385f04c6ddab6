# "Backup saved" followed a download that the browser refused

Found by a model, as an independent tester.

- **Symptom:** The reminder to save a backup disappeared, and no file existed.
- **Cause:** A page cannot observe a download.
- **Fix:** The reminder ends only when the member confirms that the file exists.
- **Cost:** One more dialog for the first backup.
- **Test:** `TestReloadAsAJoinEndsKeepsTheRequestAndTheReminder`
