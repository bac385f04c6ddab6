# A move or a restore turned the screen lock off

Found by a model, as an independent tester.

- **Symptom:** The new device never locked, and did not say so.
- **Cause:** The timeout was in the device's preferences.
- **Fix:** It is a register. The first opening takes it from the preferences.
- **Cost:** None.
- **Test:** `TestRestoreKeepsTheLockAndThePinnedChats`, `TestMoveKeepsTheScreenLock`
