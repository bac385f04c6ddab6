# The screen lock discarded a voice note

Found by a model, as an independent tester.

- **Symptom:** The screen locked while its author listened to a recording, which was gone after the unlock.
- **Cause:** Playback was not activity, and a lock closes every dialog.
- **Fix:** Playback is activity, and the dialog opens again after the unlock.
- **Cost:** The recording stays in memory behind the lock, as drafts do.
- **Test:** `TestScreenLockKeepsARecordedVoiceNote`
