# After the loss of a shard, recent and new texts waited behind copies of old ones

**Found by** a model that wrote none of the code, checking a record of clients' requests.

**Symptom.** After a wiped shard and a later rollback, a `delivered` text was shown 156 to 200 s late. Its author used every slot meanwhile, and its recipient read about 100 records that it already had.

**Cause.** A wiped shard loses every round, so each author queues all of its envelopes of 30 days, and a chat's entries were written in order. The unread texts, which are the newest, came last, and new texts after them.
The same copies counted against the bounds on a chat's answers to a restored contact, and on a request's reminders, so neither was sent. Reports have a flow of their own, and did not wait.

**Fix.** Copies of over 32 fragments in all are a backlog: bulk work, newest first across all chats. Fewer keep their order, so that a short loss does not reverse a few texts' events.
The two bounds count no copies.

| Rejected, on paper | Reason |
| --- | --- |
| Skip what the recipient has read | Hush has no read receipts |
| Write the later loss's copies first | A text from just before a single wipe would still be last |
| More slots during a backlog | The entry would learn how much each member has written (I10) |

On real processes, after a wipe with 185 copies, an unread text took 3 s instead of 106 s, a new text 4 s instead of 107 s, and a new post 11 s instead of 52 s. A verdict took 7 and 8 s. Each time is from the network's recovery, in one run.

**Cost.** A reader who lacks many texts gets their events newest first. The history has each author's order. The backlog takes longer while its author is busy.
Two further waits were [fixed later](texts-behind-copies.md). Two remain, each of which only delays:

- A departure follows the copies of its author's posts.
- A group's readers must read every author's copies, as in a [flood](../floods.md).

**Test.** `client/outbox_backlog_test.go`. A flood is an expected failure there.
