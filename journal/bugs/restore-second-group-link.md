# A group that was joined through a second link stayed pending after a restore

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** Its posts were `delivered` and never shown.
- **Cause:** Only the first request of an author key was logged.
- **Fix:** The setting holds every open request, and is logged daily while the group is pending.
- **Cost and limits:** A new field, which earlier releases ignore. A second request waits for its log entry.
- **Tests:** `TestRestoreRecoversAGroupThroughEitherLink`
