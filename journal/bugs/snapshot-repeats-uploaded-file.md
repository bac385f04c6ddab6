# A snapshot sent an uploaded file a second time

Found by the model test. Another change then shifted its schedule, which passed while the bug remained.

- **Symptom:** A snapshot that was taken during an upload, and put back a day later, sealed the message again.
- **Cause:** The original had logged nothing since, so the snapshot took the envelope as unsent.
- **Fix:** The first write of a direct file's message causes a log entry. A profile that is lost in the round or two between them can still repeat the file.
- **Cost:** One log entry for each file in a direct chat.
- **Test:** `TestSnapshotOfAnUploadDoesNotSendItsFileAgain`
