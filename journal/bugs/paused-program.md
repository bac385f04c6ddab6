# A paused program hid sent texts

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** While the program was paused, the page said Online and showed sent texts nowhere. After a kill they returned in reverse order.

**Cause.** The page had no view of a call in progress, and could not tell a silent stream from a quiet one. Each failed send put its text before the others.

**Fix.** Texts that wait for over 400 ms are listed in order. The stream has a heartbeat, and six silent seconds show the disconnection. A refused text returns to the box with its quote and with the texts after it.

**Cost.** One message on loopback every 2 s for each tab.

**Test.** `browsertest.TestTextsAwaitingAPausedProgramAreShownInOrder`, `browsertest.TestRefusedReplyKeepsItsQuoteAndOrder`.
