# A restore brought back texts that had disappeared or were deleted

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** A disappeared text returned without a timer. So did an own text that was deleted before the backup.
- **Cause:** The backup’s ratchet decrypted the mailbox again, ended timers were not recovered, and a deletion left no record.
- **Fix:** Ended timers are derived from the log. A text is dropped if the lost copy may have received it and its timer may have ended. A deleted own text’s ID is kept for 32 days.
- **Cost and limits:** An unread disappearing text is dropped too, unless it was stored over 10 minutes after the lost copy’s last log entry. Receiving such texts causes at most one log entry in 10 minutes. Deletions after the backup are not replayed.
- **Tests:** `client/recovery_timer_test.go`
