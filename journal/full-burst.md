# Carrying the full burst

## Problem

The first runs on [real machines](real-machines.md) sustained 15% of the burst, at a p99 of 7.7 s. Every figure here is from one run.

## What the test network can do

A probe fetched 4 MB twice a second, between four-core machines.

| Source | Time, over five pairs of machines |
| --- | --- |
| One peer, 1 connection | 22 to 122 ms |
| One peer, 4 connections | 13 to 86 ms |
| One peer, 16 connections | 11 to 47 ms |
| Five peers | 15 to 18 ms |

With 25 machines sending at once, each received 106 to 292 MB/s and used 1.5 cores for it. A third or fourth core added no bandwidth. So workers have two cores, and there are many of them.

## Rehearsals

These had 500 ms rounds, `commitment_batch` 1 and 20,000 members, unless stated. Times are means from the round's close.

| Change | Decision | Replies | Send to read p99 |
| --- | --- | --- | --- |
| P = 5, four-core machines, BBR | 0.86 s | 2.10 s | 6.6 s |
| CUBIC, and no slow start after idle | 1.36 s | 2.85 s | 8.9 s |
| Also a send buffer of 200 KB and a receive buffer of 2 MB | 0.80 s | 1.55 s | 5.0 s |
| The same with 10,000 members | 0.41 s | 0.77 s | 3.5 s |
| P = 10 on two-core machines, and [transfers over 8 peers](mix-data-path.md) | 0.42 s | 0.78 s | 3.4 s |

Workers used 0.3 cores, and time was proportional to the bytes for each worker. CUBIC alone was a wrong guess: bursts of several MB to one peer overflowed a queue in the tunnel, and one connection retransmitted 6% of its bytes. The small send buffer ended most of that. Spreading a transfer over 8 peers gained far less than the probe suggested.

## The first run at full size

363 servers and 50 generators ran the burst for 5 minutes: 7,972 messages/s, p50 2.7 s, p99 6.7 s.

| 30 s around | p99 |
| --- | --- |
| No fault (four windows; the last has 46 machines down) | 4.9, 5.4, 4.3 and 4.2 s |
| An entry replica cut off | 4.4 s |
| A worker's power loss, and an unrelated stall 12 s later | 6.2 s |
| A mailbox replica paused | 4.1 s |
| 46 machines cut off, one of each group | 7.5 s |

No answer was wrong. But the checker counted 1,280 violations: messages of members over their slot rate that were still queued when the drain of 2 minutes ended. The busiest member ends the run with about 3,000 queued messages and has 16 slots per second, so that drain could not have sufficed. It is now 5 minutes.

| Observation | Cause | Change |
| --- | --- | --- |
| Many rounds were late by 200 ms or a multiple | Presumably TCP's minimum retransmission timeout: a round has about 25,000 fetches, and waits for the last | `tcp_rto_min_us` of 30 ms |
| The loss of 46 machines delayed rounds by 4.5 s, and 6 were skipped | Each stage discovered its own failed node in turn | [Failure detection in parallel](failure-detection.md) |
| With 200,000 members, the exit finished after 0.53 s, but the decision took 1.33 s | Members who connected or failed over fetched their missing indexes from the mailbox control group. A fetch that took over a round left the member behind again | The entry replays 16 rounds from memory, and index lookups get half of a control replica's cores |

These went in together, so their separate gains on real machines are unknown.

## The second set of runs

docs/scaling.md has runs A, B and C. The mean decision time did not change (0.58 s), so the shorter retransmission timeout gained nothing that could be seen. The loss of a machine in each group went from 7.5 s to 5.2 s, although that was a partition and this a pause. With 200,000 members, the mailbox control group used 0.2 cores instead of 1.0.

Run A slowed down after 170 s. Afterwards, one entry replica's proposals had a mean of 618 ms, against about 50 ms elsewhere, and its lane was sealed 1.2 s late. Its host had taken 370 s of its CPU time, and 272 s of another replica's in the same shard; a typical machine lost 50 s. Three more runs had those machines:

| Run | Result |
| --- | --- |
| 100%, 20 ms between operators | p99 20.2 s, no violation |
| The same with the slowest replica stopped | p99 9.6 s, no violation |
| 200% | About a quarter of the offered onions; stopped, and not checked |

Starting these during run A's drain was a mistake: the governor slows boosted members first, and 71 of their messages missed the drain timeout.

A slow entry replica was not hedged. [Slow nodes](slow-replica.md) has the fix.

## Four times the machines

The first comparison, of 95 and 357 servers, did not saturate the smaller network, and so proved nothing. docs/scaling.md now has 21 and 84 one-core machines, each driven past its peak.

No server used over 0.3 cores, while receipts took up to 0.26 s on average. The tunnel shares each machine's only core, so its cost for each member's packets is the likely limit.
The larger network saturates at a lower load for each machine. It has 12 lanes to wait for, and its hop 1 exchange took 91 ms against 20 at the lowest load.

## Why 3 s is out of reach on this network

Slot queueing gives 1.87 s, and the client's lead 0.17 s. That leaves 0.96 s, which the replies alone take. The index would also have to make the next round, which needs a decision within about 0.3 s; an empty round at P = 48 takes 0.24 s, and a full one 0.58 s. Fewer workers move more bytes each, and more workers raise the empty round's cost. It needs links several times as fast.

## Rejected on paper

| Option | Why not |
| --- | --- |
| The next hop fetches straight from the Peel tasks, which halves the transfers | It would learn each onion's input partition |
| Cover slots read the busiest mailboxes ahead of the index, which saves a round | The exit would see that polling stop when the entry sees the member leave |
| One slot carries a write and a read | The exit would link the two addresses |
