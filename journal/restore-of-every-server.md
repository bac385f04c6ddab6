# A restore of every server from one backup

No server holds evidence of such a restore. Mailboxes reused indexes below their readers' cursors, so 10 of 16 new messages were
delivered and never shown. Delivered messages that were not yet read were erased.

## Noticing it

| Option | Result |
| --- | --- |
| The operator declares the restore | One forgotten step loses messages silently |
| A record's index contains its round | Readers lose consecutive indexes, and with them the record count and pipelined reads |
| Shards skip indexes after every gap in the rounds | Each outage leaves a gap, and would slow reads for two days. Senders learn nothing |
| A cursor notices that its mailbox shrank | It does not shrink if enough new records arrive first |
| The client compares `Decision.previous_round` | Only a client that is online at the first new decision sees it |
| A new field in the decision | Replayed logs would produce decisions that differ from those the entry holds, which reads as a loss |
| **Each index says how many rounds before it did not commit** | Chosen. It is computed at signing, and takes no bytes in normal operation |

The first design kept only the newest round with a reply. A reply after the restore can precede the index of the gap, and would
overwrite it. So the client keeps every reply round that no index has covered yet.

## Recovering

Reading each mailbox again from index 0 would take a busy group's members 20 minutes for 5,000 records. A rewound cursor instead uses
the search that skips a blocked contact's records.

The property test for this found an older fault. After a shard has skipped indexes, a reply that overtook an earlier one made the
cursor skip unread records, as if they had expired. Only the reply for the cursor's own position now does that.

A sender cannot know who had read an erased message. Marking it failed would be false for those who had, and a new copy would show twice.
So it keeps each envelope for as long as a mailbox would, and writes the same bytes again. That about triples the stored size of a sent text.
Two group members can then hold different tags for one post.

The mailbox operator can sign a false index for one bucket, and see which writes follow. That names a bucket and no member, and each of its members gets a notice.
