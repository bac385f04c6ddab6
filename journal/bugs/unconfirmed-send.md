# A stored text returned to the text box

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** If the program stopped just after a send, the text returned to the box although it was stored, and sending it again duplicated it.

**Cause.** The page took a call without an answer for a refusal.

**Fix.** The text stays below the chat as unconfirmed, and the tab repeats the call with the same number, which the program stores once. The message and the deletion of its draft are one transaction, so a restarted program shows exactly one of them.

**Cost.** The program keeps one number for each tab in memory.

**Test.** `browsertest.TestSendWithLostResponseIsStoredOnce`.
