# The page and the commands said "done" while work was unsent

Found by a model, as an independent tester.

- **Symptom:** The web app dropped its warning before a welcome, a withdrawal or a report had left. A one-shot command left an automatic admission unsent, and said nothing.
- **Cause:** The banner, `Flush`, three other flushes and the commands each had their own list.
- **Fix:** `listUnsentWork` serves all of them, and counts the steps that are due and not yet queued.
- **Cost:** A one-shot command can stay online for up to 10 s more.
- **Test:** `TestStatusShowsUnsentWorkUntilANewMemberHasEverything`, `TestStatusShowsAnUnsentWithdrawal`, `TestWebAppWarnsUntilAWithdrawalIsSent`
