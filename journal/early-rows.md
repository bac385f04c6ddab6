# Rows that leave before the commit

## Problem

A live read cannot start until the entry has the round's rows. The first design made them after a shard had applied the round, which is
three Raft commits after the exit's output: staging, the decision, and its application. But a row holds its record's index, and must not be readable unless
the round commits.

## Options

`BenchmarkBurst` has both: `-segments early` asks before the round's output exists, and `-segments late` after the decision. One process has three replicas,
control and the entry, and no network delay. `-bucket-bits 5` is an eighth of the burst, close to one shard's share. The whole burst goes through one shard and one publisher.
The figures are medians in ms from the exit's output, in three alternating runs of 24 rounds. Other jobs kept the machine's load at 50 to 90 on 32 cores.

| | An eighth: segments at the entry | Indexes | Staging | The whole: segments | Indexes | Staging |
| --- | --- | --- | --- | --- | --- | --- |
| No rows | | 22, 48, 30 | 11, 26, 18 | | 87, 77, 94 | 49, 49, 56 |
| After the commit | 34, 125, 69 | 19, 53, 32 | 11, 29, 19 | 170, 202, 230 | 79, 88, 84 | 46, 53, 55 |
| Before the commit | 20, 26, 26 | 23, 34, 31 | 12, 14, 18 | 134, 144, 269 | 127, 167, 269 | 78, 103, 135 |
| **Before, with dummies made in advance** | 13, 19, 33 | 19, 28, 40 | 11, 15, 22 | 104, 62, 62 | 128, 77, 101 | 80, 47, 54 |

Early segments reach the entry before the decision does, and late ones take about twice as long as it. With real round trips the gap grows, because the late path has three commits more.
The late runs also compute the results meanwhile, as a real shard would. An effect of the chosen design on staging is below this machine's noise.

The first version generated dummies after the rows had arrived. It took 92 ms of CPU in each round of the whole burst, two thirds of it in the AES kernel, where fresh pages
were first touched. Its runs also had the slowest staging. A segment's size is almost always the level plus the noise, both known when the round opens, so the publisher now fills
the encoded segment while it waits, and then only copies rows in.

Where the time goes, for an eighth of the burst, as the least of 60 rounds:

| Step | Done at, ms |
| --- | --- |
| The shard has its 1,750 operations | 1.5 |
| They are parsed, which staging needs too | 2.2 |
| 500 mailboxes are looked up | 4.4 |
| The rows are signed and encrypted | 5.3 |
| The publisher has built 32 segments | 5.8 |
| The entry has 1.3 MB | 9.3 |

A row costs 11 µs of CPU: 4.7 for its lookup, 2.3 for its signature, and the rest for hashing, encryption and copies. On real machines the roofline is the network's. At the burst,
each of 12 publishers sends 0.9 MB to about three fronts each, which computes to 9 to 27 ms at 100 to 290 MB/s. Dummies are 60% of that, and cannot be compressed,
because the entry must not recognize them. That has not been measured on real machines.

## What could make an early index wrong

| Case | Rule |
| --- | --- |
| The previous round is undecided | Wait for its decision, which normally precedes the exit's output |
| Duplicates, in the mailbox or in the round | The commit and the rows call the same `selectWrites` and `linkWrite` |
| One of moderation's answers takes an index, or displaces a write | Control lists the answers' keys. After the commit it no longer has them, so a replica then compares each row with the stored record |
| An import brings the source's accepted loss, which offsets new indexes | It used to take effect at once, possibly between rows and commit. It now takes effect at the handover |
| All earlier records have expired, so an erasure would restart the mailbox at 0 | No row |
| The operator accepts the loss of the whole shard between rows and commit | Not prevented: those rows lack the offset |

The round simulation builds rows on every replica, before and after commits, and compares them with its model.

## Rejected on paper

| Option | Why not |
| --- | --- |
| Fronts gather from the shards | They would see real counts, and streams would be fronts times shards |
| Any replica makes the rows, in turn | Each would fetch the operations from the exit again. The stager has them |
| A publisher on every mailbox node | Streams would grow with the square of the shards. There are at most 17 |
| A full segment keeps the least hints | Writers can search for addresses with low hints |

## Cost

An aborted round now shows its sizes. [padding-level](padding-level.md#retried-writes) has what that gives the entry.
