# A restore lost the posts of a membership that had ended

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** The posts were missing, with no gap.
- **Cause:** The newest membership erased the previous one’s keys before they were used, and an ended one was skipped.
- **Fix:** Memberships start in order, each once the previous one has been read (`client/settings_group.go`).
- **Cost and limits:** The newest membership starts later.
- **Tests:** `TestRestoreRecoversEveryMembership`, `TestRestoreRecoversAnEndedMembership`
