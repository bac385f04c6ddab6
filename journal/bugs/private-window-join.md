# A private window let a member join without a warning

Found by a model, as an independent tester.

- **Symptom:** The account ended with the window, and the invite was spent.
- **Cause:** A page cannot tell a private window from any other.
- **Fix:** The form warns unless the storage is persistent.
- **Cost:** Most newcomers see the warning.
- **Test:** `TestUpdateAfterAForcedReloadStartsTheNewRelease`
