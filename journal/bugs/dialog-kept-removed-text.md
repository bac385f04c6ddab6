# Dialogs and a draft's quotation kept a removed text

**Found by** a model, as an independent tester.

**Symptom.** An open menu showed and copied a text that had disappeared or was removed. So did the dialog of versions, and a draft's quotation once 90 posts followed.

**Cause.** Most dialogs rendered the message of their opening. The others looked only in the history's window.

**Fix.** `shown_messages.js` loads the message of each dialog and quotation again with every change, and all of them render from it. Only the report's dialog outlasts its message.

**Cost.** One more call for each refresh while such a dialog is open.

**Test.** `browsertest.TestDialogFollowsItsMessage`.
