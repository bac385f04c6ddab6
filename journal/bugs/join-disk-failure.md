# A disk that filled during a join used up the invite

Found by a model that wrote none of the code, testing faults.

- **Symptom:** The second attempt was refused.
- **Cause:** Any error but a timeout deleted the unfinished profile, with the only key that could use the invite again.
- **Fix:** After the redemption, the unfinished profile stays.
- **Cost:** None.
- **Test:** `TestJoinKeepsTheMemberKeyIfTheDiskFailsAfterTheRedemption`
