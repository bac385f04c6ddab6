# A group could take the name of another chat

**Found by** a model, as an independent tester.

**Symptom.** An admin renamed a group to the name of a member's other group. Forward and the chat list showed two identical rows.

**Cause.** Only contacts' names were compared.

**Fix.** All chats' names are compared, and a group whose name can be confused gets its ID beside it.

**Cost.** None.

**Test.** `browsertest.TestDialogFollowsItsMessage`.
