# An admin who stayed in a group saw no sign of waiting requests

**Found by** a model that wrote none of the code, using the page at a phone's size.

**Symptom.** After showing a join link, the admin's screen still said "You are the only member".

**Cause.** Only the chat list counted requests, and a phone shows one pane at a time. A new request was announced only to screen readers.

**Fix.** A group has a banner with the number of its requests. Every new request causes a toast, which also appears over a dialog, such as the link's QR code.

**Test.** `browsertest.TestRequestsAreVisibleWithoutTheChatList`.
