# Withdrawing a request to rejoin erased the earlier history unannounced

**Found by** a model, as an independent tester.

**Symptom.** A removed member asked to rejoin and withdrew that. The earlier posts and their evidence were gone, without the warning that **Delete chat** has.

**Cause.** A withdrawal is a deletion of the chat, also in the profile's log, and its dialog assumed an empty one.

**Fix.** With a history, the button and its dialog say that the chat is deleted, and that its messages can no longer be reported.
A withdrawal that keeps the history was not built. It needs a register of its own, and a departure without a deletion if an admin has accepted first.
A refusal by the client was tried, and undone: the released command is documented to delete the chat, and a former member uses it in `groups.txtar`. Its help now names the earlier posts.

**Cost.** None.

**Test.** `browsertest.TestEachShownContentIsReportedFromThePage`.
