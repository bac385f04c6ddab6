# Back hid an unsent text in a disconnected page

**Found by** a model that wrote none of the code, testing the fix of a [cancelled reload](cancelled-reload-closes-chat.md).

**Symptom.** After a restart of `hush ui` and a cancelled reload, Back closed the chat. Its unconfirmed text could then not be copied.

**Cause.** Only an open chat showed such texts, and opening one needs the program. Any navigation during any disconnection had this effect, also on an unsaved draft.

**Fix.** A disconnected page shows the other chats' unconfirmed texts and unsaved drafts below its banner, each with the chat's name.

**Cost.** None.

**Test.** `browsertest.TestDisconnectedPageShowsTheUnsentTextsOfAClosedChat`, which fails without the fix.
