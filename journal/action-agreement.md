# Agreement on actions, timers and order

**Problem.** Members of one group showed different totals, texts, timers and orders, mostly in plain use. The model had passed throughout, because it excused any member who had ever joined or left, and any former member's action after any loss.
With those excuses narrowed, two new mixes, and a comparison of orders, 42 of 100 schedules failed on the old client. That client marked no message, so the count includes former members.

## A copy's round and timer

| Option | Result |
| --- | --- |
| Seal every copy in a wrapper with both values | Not built. A wrapper often adds a record, is not shown ahead of a backlog, and is not retained by a restored author. It also cannot correct a post whose first attempt was never acknowledged |
| State them after the copy, and store nothing | Not built. A retained channel is read after the current one, so the statement can still come first. The post would also appear in the wrong place first |
| **State them before the copy, and apply them in either order** | Chosen. One record dates 14 posts. Witnesses apply it too, so a lower bound is enough when the author has no acknowledgement |

What failed on the way:

- The statements first preceded the whole backlog of copies, and a new text then missed its limit of 20 rounds. Each batch now goes just before its newest post.
- A reader showed copies from the end of its backlog before their origins, and 300 texts moved 1,117 rows. Reading origins ahead of their turn still moved 769. Such a text now waits for its turn, and the limit of 300 holds again.
- An author took its own origin at once. If it was removed before stating that, only it showed the post earlier. It now takes the origin on reading it.
- A separate statement doubled the writes of a renewal, which is sealed anyway. It now goes in that wrapper.

An unbounded origin would let an author move any post, or give it a timer of 30 s in a group without one. So a reader takes a round only if it can have missed that round, and a timer only if the group had it.
An author can still date a post into a real loss, or to just after a change. It could already order a post before its own earlier ones.

## Lost actions

Edits and deletions now follow [the rule for lost votes](bugs/repeated-brief-losses.md#a-former-members-lost-vote). Extending it needed three further changes:

- A repeated edit has the ID of its original, so a witness dropped it, and would have revoked what the others count. It now takes the repetition's round.
- After an accepted loss, a mailbox that had kept the record dropped the repetition, and the action stayed lost for everyone. A repetition now has another write ID.
- A revocation was permanent, and outlived a discarded removal. It is now computed again.

The alternative was to keep a lost deletion for its witnesses. It would never show a deleted text again, but the others cannot be told that they lack it.

## Missed actions

| Option | Result |
| --- | --- |
| Authors repeat their actions for a returning member | Not built. It would give that member what was written while it was out, and absent authors repeat nothing |
| An admin relays the totals | A relayed edit is not reportable against its author |
| **Mark each message from before the end of the missed time** | Chosen. It needs one round for each conversation, and the history already has the round of a return |

A member who was offline during a loss cannot tell it from an outage, so [a witness names the lost actions](bugs/absent-member-misses-lost-action.md).
