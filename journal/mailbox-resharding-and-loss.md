# Moving mailboxes, and losing a whole group

All rejected options here were judged on paper.

## Moving partitions

A partition must move with its record indexes and write IDs intact, while rounds commit.

| Option | Verdict |
| --- | --- |
| Freeze, copy, switch | Every round needs every partition, so the whole network stops |
| Copy a snapshot by address, and stage on both shards | Two mechanisms, and a slow new shard aborts rounds |
| Forward reads to the old owner for 30 days | Draining takes 30 days |
| The new owner tails the old one's round-ordered records | Chosen: one cursor serves the bulk copy and the tail |

Two traps. An export must stop at the importer's own last decision: a later record would lie in the key range of a round
that the importer has staged, and its commit would delete the record as a duplicate. And an imported report must enter
the intake at the current round, because moderation's cursor has passed the report's own round.

Moderation's answers queue in the control group and join a round like any write. Queues on the shards would have had
to move too. The cost is that control replicates each answer: about 1.1 MB/s in a flood of 2,000 reports/s.

## Index ranges

The plan was stored, signed ranges of 1, 32 and 1,024 rounds. Storing a bucket's hints together for 1,024 rounds makes
any range one scan and one signature, so control signs on demand. A catch-up then needs no run of small ranges at
either end, and nothing is stored three times.

## Loss

A rolled-back control group could abort a round that it had committed. Waiting for every shard before each abort would
prevent that, but rounds must abort precisely when a shard is down. Letting shards apply a decision only after the
entry has stored it would add a commit to every reply. Instead each control process asks the entry, and the shards for
up to `round_timeout`, once after it starts. docs/mailbox.md states the remaining case.

The first version reused record indexes after an accepted loss. An end-to-end test showed the effect: a reader past
those indexes missed new messages whose senders saw `delivered`. Renumbering the surviving records would have changed
past results and broken a running import. Each link now stores a loss round, from which its public index is derived.
