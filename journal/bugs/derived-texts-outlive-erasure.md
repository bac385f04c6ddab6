# Edits and pinned copies outlived their text

A model that wrote none of the code found these by reading it. Each of its first 11 tests failed.

**Cause.** Five paths erase a text: the member's deletion, a timer, a timer under a provisional clock, a restore's replay, and the review after a deletion for everyone. Each had its own list of what else holds that text.

| Path | What stayed, or went wrong |
| --- | --- |
| A provisional timer | The edit stayed readable, and went into a backup. A correction of the clock returned the text without its file |
| A replay in a group | No tombstone was written, so later edits were stored, and the pinned copy was shown again |
| Any | A long edit's fragments stayed |
| The member's deletion | Only the newest pinned copy was erased |
| The review | Pinned copies stayed for good. A former contact's request lost its earlier texts, and was still counted |
| A chat's deletion | Its tombstones hid the pins from that member after a return |
| None | A replaced description, and a copy that a block had deferred, were never erased |

**Fix.** Each path now ends in `DeleteMessage`, `dropText` or `Inbox.EraseText`, which erase the actions. A provisional expiry moves the actions and the file to a table that no call and no backup reads.
A copy names its pin, and the daily sweep erases a pin's record 32 days after its unpinning.

**Timers.** An edit *restarted* a timer, which cut a declined text's 32 days to 30 s and destroyed the evidence. A download did not, so a file that took longer than its timer was never seen. Both now call `ExtendTimer`, which never shortens one.

**A deleted pin.** Members who have a post's deletion drop its copies, and later members lack that deletion. So its author could show them any text, which no admin saw. Admins now unpin such a post.
Showing the later copies to everyone would have undone an admin's removal. Dropping the pin only with the next change would have left a race with the addition.

**Test.** `client/erasure_test.go`.
