# A pasted photo went to the previous chat

**Found by** a model, as an independent tester.

**Symptom.** A member clicked chat B and pasted a picture 300 ms later. The dialog named nobody, B appeared behind it, and A got the photo.

**Cause.** The previous chat stayed active until the next one's history had loaded, and dialogs outlived the switch.

**Fix.** The previous chat is inert from the click on, and a paste goes to the chat that is opening. Each dialog that sends names its chat, and closes if another opens.

**Cost.** None.

**Test.** `browsertest.TestDialogSendsOnlyWhatTheMemberHasSeen`.
