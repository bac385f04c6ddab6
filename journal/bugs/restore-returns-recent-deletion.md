# A restore returns a text that was recently deleted for everyone

**Found by** a model, as an independent tester, with real processes and shifted clocks. **Open.**

**Steps.** Ana saves a backup that has a direct text. Its author, Ana or Ben, deletes it for everyone, and Ana stays online until that is logged. Ben goes offline. On day 20, Ana restores the backup. Both are online on day 35.

**Symptom.** The restored profile shows the text on day 20, and still on day 35. A restore on day 35 erases it, and so does a run of Ben on day 20.

**Cause.** `EraseTextsOfExpiredDeletions` skips a register whose deletion has not expired, and runs only when foreign registers are applied. The restored profile needs the contact to get the deletion itself, and nothing applies the register after that has expired.

**Test.** `client.TestRestoreAppliesARecentDeletionForEveryoneWithoutTheContact`, an expected failure.
