# A lost post did not reach a reader who was removed later, and nobody was told

**Found by** a model that wrote none of the code, checking a record of clients' requests.

**Symptom.** Two posts were delivered 2 s before a reader's removal, and a restore of every server erased them unread. They stayed `delivered`, and that reader never showed them.

**Cause.** The copies are written on the current version's channel, which the removed member cannot read.

**Fix.** Once a copy is stored, its author's history gets a `posts_missed` event for each member who was in the original's roster, and was removed before the copy.
The removed member's history marks a gap if it knows of the loss. It does not know of a restore that it was away for, unless that erased its removal. It still does not get the post.

| Rejected, on paper | Reason |
| --- | --- |
| Write a copy for the removed member | It erases the group's keys when it reads its removal, which any member can repeat before the author returns. It would have to keep them, and go on reading, for 30 days |
| Make the post `held` | All other members have it, and a retry cannot help. A wiped shard would hold 30 days of posts |

**Cost.** A new kind of history event. Hush has no read receipts, so it also names a member who had read the post.

**Test.** `client/group_removed_reader_test.go`. It replaces an expected failure that required the removed member to show the post.
