# A restore returns a text that was recently deleted for everyone

**Found by** a model, as an independent tester, with real processes and shifted clocks.

**Steps.** Ana saves a backup that has a direct text. Its author, Ana or Ben, deletes it for everyone, and Ana stays online until that is logged. Ben goes offline. On day 20, Ana restores the backup. Both are online on day 35.

**Symptom.** The restored profile shows the text on day 20, and still on day 35. A restore on day 35 erases it, and so does a run of Ben on day 20.

**Cause.** The first fix for [old backups](old-backup-returns-deleted-for-everyone.md) skipped a register whose deletion had not expired, and ran only at a replay or an opening. The restored profile needs the contact to get the deletion itself.

**Fix.** A direct text is hidden as soon as both it and the register are known. It stays for a report, and the daily review erases it afterwards. **Cost:** none.

**Test.** `client.TestRestoreAppliesARecentDeletionForEveryoneWithoutTheContact`.
