# Back with a dialog over the chat list left the page

**Found by** a model that wrote none of the code, using the page at a phone's size.

**Symptom.** Over a chat, Back closed only the dialog. Over the chat list or the join screen it left the page, and the web app then needed the passphrase again.

**Cause.** The page closed the dialog in its `popstate` handler. The first history entry has no predecessor in the page, so no event came.

**Fix.** A dialog over the home view has its own entry (`dialog_history.js`). The page removes it when the dialog closes, and adds no entry until that traversal has ended.
Leaving the entry in place (on paper) would cost one Back without effect after each dialog. That remains only before the profile is open.

**Tests.** `browsertest.TestBackClosesADialogOverTheChatList`, `browsertest.TestBackClosesADialogOverTheJoinScreen`.
