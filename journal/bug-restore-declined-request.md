# A restore lost a declined request

Found by a model that wrote none of the code, testing the fixes of chats on a real cluster.

- **Symptom:** A threat in a request’s note could not be reported after a restore.
- **Cause:** The log marked an answered request as received, so it was never read.
- **Fix:** A declined contact request is read and stored, and not listed.
- **Cost:** Declined requests to join a group, those through a group, and those on a revoked link are still not recovered.
- **Test:** `TestRestoreKeepsADeclinedOrBlockedRequestReportable`
