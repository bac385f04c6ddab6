# A restore lost a declined request

Found by a model that wrote none of the code, testing the fixes of chats on a real cluster.

- **Symptom:** A threat in a request’s note could not be reported after a restore.
- **Cause:** The log marked an answered request as received, so it was never read.
- **Fix:** An answered request is read and stored, and not listed. At first this covered only a declined one on a live contact link. Another model showed the same loss for an accepted request, a used or revoked link, a request to join, and one through a group.
- **Cost:** An answered request of a deleted contact is not recovered: the log does not say whether the deletion erased it.
- **A former contact’s declined text** was listed as a request again, because the log had no entry for it. Declining now logs the highest sequence number and round of those texts, at the cost of one entry. A restored profile stores the texts that this mark covers, and lists only later ones. Logging each text as a request would let its sender cause an entry at will.
- **Test:** `TestRestoreKeepsADeclinedOrBlockedRequestReportable`, `TestRestoreKeepsEveryAnsweredRequestReportable`, `TestRestoreDoesNotListADeclinedTextAgain`
