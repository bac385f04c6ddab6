# A chat that became read-only hid its draft

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** A removal hid typed text, and still offered Try again. A cancelled text showed a timer that never ran.

**Cause.** The draft was shown only in the text box. The button and the timer ignored the state of the chat and of the message.

**Fix.** The draft is listed as not sent. Try again needs a chat that can send, and an unsent text shows no timer.

**Cost.** None.

**Test.** `browsertest.TestReadOnlyChatKeepsTheDraftAndOffersNoRetry`. The timer has no test.
