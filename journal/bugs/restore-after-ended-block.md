# A restore lost the text of a former contact who had been unblocked

Found by a model that wrote none of the code, testing clients on a real cluster.

- **Symptom:** The backup had a block that had since ended. A later text was `delivered`, and never arrived as a request.
- **Cause:** The hints were discarded under the backup’s block before the log was read, and only listed or new contacts were asked for history.
- **Fix:** A contact whose block the log ends is treated as new, and is asked.
- **Cost:** The text appears only once its sender is online.
- **Test:** `TestRestoreRecoversAFormerContactsTextAfterAnEndedBlock`
