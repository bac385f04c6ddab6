# Sealing on arrival, and sharing writes

## Problem

25,000 members on one machine had a send-to-read p99 of 3.0 to 3.5 s, with 7 of 32 cores idle. [An earlier entry](resident-heap.md) blamed the host's speed and a flat profile.
A trace of each round showed two feedback loops as well.

1. **Slow receipts ended the sharing of writes.** A member subtracted its time to a receipt from the index's delay. Under load nothing was left, so receipt, index and replies took
   three writes, at about 34 µs each for both ends. That slowed the receipts further.
2. **One stall made every member early for 10 s.** A late submission lost its slot, so each member kept its worst recent delay, and 50 ms more, as its lead. That exceeded
   the offsets of half of the members. They then sent at the same instant, queued, and measured the same delay again.

## Method

Settings changed every 6 s within a run, and rounds were divided by the host's speed. The rows are for the slow host, with 16 to 24 rounds each.
*Overhead* is the mean that a message takes beyond slot queueing: the lead, the time to the replies, a round for each missed index, and three for each refusal. Compare rows only within a table.

## Writes

| Change | Indexes that missed | Overhead | Receipt p50, p99 |
| --- | --- | --- | --- |
| None | 63% | 1,108 ms | 65, 306 ms |
| The index's deadline ignores the time to a receipt | 34% | 855 ms | 63, 199 ms |
| Also, a receipt waits for the previous round's replies (chosen) | 17% | 735 ms | 110, 226 ms |
| Instead, a receipt always waits for the next write | 19% | 753 ms | 139, 502 ms |

The first row includes the run's first window, in which heaps were still growing, so it overstates the first gain. The last row would also make receipts take 375 ms on a fast host.
The product's receipt waits only once the previous round is decided, and for at most 200 ms. On an idle machine the replies precede the next submission, so it does not wait at all.

A member used to ping after twice its recent time to a receipt, so that wait would have added 400 ms to the detection of a pause. It now allows at most 150 ms more than that time. This was not measured alone.

## The seal

The seal now waits while the round is much smaller than recent ones. A member's lead then covers only its own lateness and the network.

| With that seal | Lead | Indexes that missed | Overhead |
| --- | --- | --- | --- |
| Members keep their margin | 218 ms | 51% | 982 ms |
| They do not (chosen) | 154 ms | 29% | 811 ms |

That reversed [two earlier findings](session-timing.md), because queueing at the entry no longer lengthens the lead.

| Spread | Key set-up before the send | Indexes that missed | Overhead | Receipt p99 on a fast host |
| --- | --- | --- | --- | --- |
| 0.5 | 200 ms | 22% | 747 ms | 48 ms |
| 0.5 | 120 ms | 7% | 639 ms | 45 ms |
| 0.4 | 200 ms | 7% | 625 ms | 36 ms |
| 0.3 | 200 ms | 3% | 555 ms | 100 ms |

In another run, 0.35 with 120 ms gave 559 ms, and 0.25 with 200 ms gave 596 ms. Chosen: 0.35 and 125 ms. Key set-up 60 ms before the send delayed the sends themselves: 942 ms, against 712 with 300 ms.

These were judged on paper:

| Option | Result |
| --- | --- |
| A longer fixed delay | Every round pays for it, as with the margin |
| Wait for each member of the previous round | Some member on a lossy link is always missing |
| A fixed tolerance | Background members make the count vary by its square root, and a late batch is smaller than that. So the tolerance doubles after each wait that times out, and decays slowly |
| Members subtract the longest extension from their lead | A member who alone is late would be refused in every round |

The review found that nine members who submitted just before the timeout delayed every round by 190 ms. A long mean wait now raises the tolerance too, so a stall refuses that many more. Over 5% of a shard can add 200 ms to its rounds.

## The collector and the poller

Each member connection held a parked goroutine. With the standby connections, the entry's collector used 0.84 cores, a third of it in contention while scanning those stacks. Without the goroutines it uses 0.37.
Edge-triggered `epoll` took the pollers of entry and generator from 0.39 to 0.21 cores. These are from one profile each, and the second had four times the messages.
Eight threads for each of four generator slices gave an overhead of 590 ms, against 616 with five.

## Result

Old and new alternated for 60 s each, with the same three seeds. The new build also has standby connections and the [heap's changes](resident-heap.md#the-cost-of-new-memory). It has four generator slices, not two, so a seed gives other messages.

| Build | Send to read p50, s | p99, s | Receipt p99, ms |
| --- | --- | --- | --- |
| a63584b | 1.50, 1.41, 1.52 | 3.29, 3.03, 3.12 | 185, 136, 161 |
| New | 1.32, 1.30, 1.30 | 2.91, 3.11, 2.90 | 210, 221, 203 |

The second pair's p99 is worse, and its slot queueing of about 2.2 s does not explain that. Two earlier runs of these changes gave 2.89 and 2.80 s. The first two runs here had 3a2c6d0, which differs only under throttling or a full quota.
Server CPU per onion did not fall: 227 to 236 µs, against 224 to 237, although the host was slower in two pairs.

## Why 8,000 messages/s and 50 ms receipts are missed

At 8,000 messages/s among 25,000 members, slot queueing alone has a p99 of 4.24 s, so 5 s leaves an overhead of about 760 ms. Three runs of 30 s gave 4.19, 4.40 and 5.12 s, with X at 36, 41 and 65 µs. The 4.24 s is for 60 s and another seed, and so is no strict bound on them. Six rounds on a fast host had 706 ms. On a slow one, the load needs 28 of the 32 cores, and the overhead is 1,500 ms.
It falls below 760 ms at about 23 cores. The generator's real clients use 12 of the 28, and these are the savings that were found:

| Saving | Cores | Status |
| --- | --- | --- |
| [A second pass over the client](client-cpu.md) | About 0.25 | Kept |
| Our own ratchet and disk codec | About 1.2 | Reverted, to stay on libraries |
| [Pebble's options](mailbox-storage.md) | None measurable | |
| More slots for each member, which lower the 4.24 s | Negative | They also exceed 25 MB an hour |

Serving a backlog's newest messages first would lower the p99 on paper, but only by making the oldest wait for a whole busy period. That helps no member.

A receipt's p99 is 36 to 56 ms in rounds on a fast host. On a slow one, all cores are busy while members submit, and it was already 200 ms or more before receipts waited for replies. Where the two conflict, send-to-read latency ranks first.

## A lead for each replica

On real machines with 15 entry replicas, the median lane was sealed 26 ms after the close and the last after 76, and one replica was last in 29 of 40 rounds. With 111 replicas, the figures were 41 and 106.

| Option | Result |
| --- | --- |
| Every member sends earlier | On paper: the seal moves, and every message waits as much longer before it |
| Each member adds its own time within the entry | It failed above: the last senders move to the front of the queue, and the spread collapses |
| Tolerate more missing members | On paper: 5% of a shard arrive in 9 to 26 ms, so refusing them gains only that |
| The replica moves all of its members by one lead | Chosen. Its queue stays the same, so there is no feedback, and the other replicas' members pay nothing |

The lead leaves out the round's least commit delay, because distance delays every replica alike. A first guess was that any lead only moves the wait. That holds for equal replicas, but a round waits for the slowest.

With the same load and layout of the entry, the last lane was then sealed after 32, 33 and 42 ms in three runs, against 76 and 44 in two before. The median time from a write to the close rose by about 10 ms.
Those runs had other machines, and a seal that no longer waits for its admissions to commit, so the gain is not this change's alone.
