# A second concurrent Close returned early

Found by a model that wrote none of the code, reading the code.

- **Symptom:** The profile could still be locked after `Close` had returned.
- **Cause:** The second call did not wait for the first to close the store.
- **Fix:** A mutex orders the calls.
- **Cost:** None.
- **Test:** `TestConcurrentCloseWaitsForTheStore`
