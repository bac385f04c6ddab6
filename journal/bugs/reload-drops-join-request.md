# A reload as a join ended dropped the group's request

Found by a model, as an independent tester.

- **Symptom:** The invite was spent, and the member had neither a request nor the reminder of a backup.
- **Cause:** The page made three calls.
- **Fix:** `JoinWithGroup` stores the profile and the request in one transaction, and the reminder is stored before both.
- **Cost:** None.
- **Test:** `TestReloadAsAJoinEndsKeepsTheRequestAndTheReminder`
