# Forward sent parts that its dialog had clipped

**Found by** a model, as an independent tester.

**Symptom.** After the [first fix](forward-unseen-edit.md), a threat behind 8 line breaks still left unseen. So did the edges of a tall photo, which its bubble crops.

**Cause.** The dialog's preview was a summary of four lines, without a picture.

**Fix.** It shows the whole text, with blank runs marked, and the whole photo or a player. The chats to choose from follow all of that.

**Cost.** A long text needs scrolling.

**Test.** `browsertest.TestDialogFollowsItsMessage`.
