# A loss by the servers removed a group from the profile log

Found by a model, as an independent tester.

- **Symptom:** A restore within 10 days of the loss lacked the group, for its only admin too.
- **Cause:** A membership's keys are evicted once they are logged, so the loss could not repeat them.
- **Fix:** A loss that may include such keys makes every checkpoint due.
- **Cost:** One checkpoint for each group after such a loss.
- **Test:** `TestRestoreRecoversAGroupWhoseLoggedKeysTheServersLost`
