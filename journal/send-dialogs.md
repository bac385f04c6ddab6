# Sending only what the member saw

## The problem

Testers found five ways in which a dialog sent something else than it showed: an edit, a removed photo, another chat, a file before its warning, and photos after Cancel.
Each dialog captured its arguments at its opening, awaited something, and then called the client with whatever it had.

## The version of a forward

| Option | Result |
| --- | --- |
| Send the text of the dialog's opening | It forwards what its author has since corrected, or an admin has removed |
| The dialog follows the edit | The author can time an edit to just before the click |
| The page passes the text, and the client compares it | JSON cannot hold invalid UTF-8, so such a text could never be forwarded |
| **The page passes the edit's ID, and an edit clears the chosen chat** | Chosen. The client closes the gap between the click and the transaction, and the cleared choice that between the reading and the click |

## The recipient

The client cannot know which chat a tab shows: `SetOpenConversation` is shared by all tabs. So the page keeps that invariant. A dialog names the chat whose ID it sends, and closes if another opens.
Removing the previous chat at the click would blank the pane for each switch, and for good if the load fails. It is made inert instead.

## Cancel

Disabling Send during the preparation would fix only files, and not a slow call. An abort signal covers every wait before a call, and `CancelMessage` the call that is in flight.
A file's message waits for its upload, so its cancellation nearly always succeeds. A request, a description and a report cannot be cancelled once they are queued, and the page then says so.

Send stays enabled during the preparation, because waiting for six photos takes seconds on a phone. It then sends only photos, and asks again for a file that would leave unchanged.
