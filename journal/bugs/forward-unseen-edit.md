# Forward sent an edit that the member never saw

**Found by** a model, as an independent tester.

**Symptom.** The author edited a message into a threat while the Forward dialog was open. The threat left under the forwarder's name, and its report was `verified`. An open dialog also forwarded a photo that an admin had removed.

**Cause.** The page passed only the message's ID, and its API read the text at the submission. A photo took another path, which never looked at the message again.

**Fix.** `Client.ForwardMessage` takes the shown edit's ID, and compares it in the transaction that queues the text or the file. The dialog follows an edit, and clears the chosen chat. See [dialogs that send](../send-dialogs.md).

**Cost.** None.

**Test.** `client.TestForwardSendsOnlyTheVersionThatWasShown` and `browsertest.TestDialogFollowsItsMessage`.
