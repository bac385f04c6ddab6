# The screen lock discards a recorded voice note (partly open)

**Found by** a model, as an independent tester, in Chromium on a local network.

**Steps.** Set **Lock the screen after** to 1 minute. Record for 75 s, press **Stop**, and play the recording.

**Symptom.** The screen locks during the playback. After the unlock the recording is gone, with no notice.

**Cause.** Recording calls `reportActivity`, and playback did not. `unloadState` then closes the dialog, which alone holds the recording.

**Fix.** Playback counts as activity, so these steps pass. Still open: a lock after a stopped recording has been left idle discards it, with no notice. The page can keep it as it keeps an unsent text.

**Tests.** `browsertest.TestScreenLockKeepsARecordedVoiceNote` is expected to fail.
