# A restore returned an expired text whose edit was read after the backup

Found by a model, as an independent tester.

- **Steps:** Agree on a timer of 30 s. The recipient reads a text, and the author edits it. The recipient writes a backup, reads the edit, and stays online until the text has disappeared. Restore the backup.
- **Symptom:** Both versions return as unread, with the `texts_returned` notice. By reading, this ends a day after the text's first expiry. With a backup from after the reading of the edit, nothing returns.
- **Cause:** `ExtendTimerForUnseenContent` keeps a text with `HasUnreadEdit`. `MarkTextsRead` records no `ReadTexts` for the reading of an edit, so the restored copy does not learn of it.
- **Fix:** The log names an edit that was read, as it names a text. A restore deletes a text whose unread edit it names, if a timer from that edit's round would have ended.
- **Cost:** One digest in the log for each such edit. The format is unchanged.
- **Tests:** `TestRestoreReturnsNoExpiredTextWhoseEditWasRead`, `TestRestoreKeepsAnUnreadEditAfterOneThatWasRead`.
