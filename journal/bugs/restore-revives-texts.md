# A restore brought back texts that had disappeared or were deleted

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** A disappeared text returned without a timer. So did an own text that was deleted before the backup.
- **Cause:** The backup’s ratchet decrypted the mailbox again, ended timers were not recovered, and a deletion left no record.
- **Fix:** Ended timers are derived from the log. The log also holds how far each contact’s disappearing texts have been read, and a restored copy drops a text only if it was read and its timer may have ended. A deleted own text’s ID is kept for 32 days.
- **What failed:** Dropping every disappearing text up to 10 minutes after the lost copy’s last log entry. Another model showed that this lost unread texts, and still revived one if the backup held the last entry.
- **Cost and limits:** One log entry for each reading of disappearing texts, for which a one-shot `hush read` stays online. A text that was read after the profile was last online, or with an earlier release, returns as unread with its timer: nothing distinguishes it from an unread one. Deletions after the backup are not replayed.
- **Why no fix exists:** A profile that fetches a text, goes offline and reads it leaves the same backup and the same records as one that never reads it. Logging each fetch would only lose the unread text instead. `TestRestoreDoesNotReturnATextThatWasReadOffline` is expected to fail.
- **An unread text can be lost:** If the ratchet has advanced since the backup and the sender’s copy has disappeared, nobody holds the text or its key. The history marks a gap. `TestRestoreRecoversAnUnreadTextThatHasDisappearedForItsSender` is expected to fail.
- **Tests:** `client/recovery_timer_test.go`, and `TestRestoreDeletesABackupsUnreadTextThatHasDisappeared`

**Later.** With [registers](../account-registers.md), deletions are replayed. That entry shows why the two expected failures stay, and which notices they raise.
