# A restored admin revoked its own group link

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** Its requesters stayed pending.
- **Cause:** The link was restored before the promotion had been read, and a non-admin’s link is revoked.
- **Fix:** A logged link waits until its group has been read through the round of its log entry.
- **Cost and limits:** The link appears later.
- **Tests:** `TestRestoreKeepsTheLinkOfALaterAdmin`
