# A restore misordered the chats, and showed read texts as unread

Found by a model, as an independent tester.

- **Symptom:** A pinned chat was unpinned too, and a group showed as a request for 15 s.
- **Cause:** Pins and reading were not logged, and a recovered chat was dated by the restore.
- **Fix:** Both are registers, and a chat is dated by its beginning. The page labels a group as restoring until the catch-up ends.
- **Cost:** A read position travels with the next entry, or within 10 minutes. What was read in a last short run returns as unread.
- **Test:** `TestRestoreKeepsTheOrderOfChatsAndWhatWasRead`, `TestRestoredGroupIsNoRequestUntilItsAnswerIsRead`
