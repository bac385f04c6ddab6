# The full burst with live reads

## Problem

A [quarter of the burst](quarter-burst.md) had a p99 of 28 s. The target is 2.5 s at four times that load, on 850 server cores. Every row here is one run, on virtual machines of shared hosts, and rows with different commits used different machines.
So they show causes, and not the exact gain of one change.

Development runs logged the end of each task, and sampled each machine's CPU time and bytes by the phase of the round. That trace found most of what follows.

## Layouts

| Commit | Members | Entry replicas; fronts | Mix workers, P; share workers | Mean decision, s | Send to read p50, p99, s |
| --- | --- | --- | --- | --- | --- |
| 7c5869d | 15,000 | 9; 7 | 6, 5; 5 | 0.64 | 1.25, 2.59 |
| | | 9; 7 | 9, 8; shared | 0.78 | 1.22, 2.50 |
| | | 15; 7 | 9, 8; shared | 0.43 | 1.00, 2.28 |
| f61bee1 | 100,000 | 90; 46 | 49, 46; shared | 1.40 | 1.97, 5.35, with three faults |
| | | 111; 54 | 27, 25; 27 | 0.67 | 1.37, 8.57 |
| 452e3b7 | 30,000 | 15; 7, all machines with 4 cores | 9, 8; shared | 0.53 | 1.17, 2.38 |
| | | 15; 8, the same | 6, 6; 5 | 0.59 | 1.39, 4.51 |
| 2e9c49b with [routes](share-routes.md) | 30,000 | 15; 8, these with 4 cores | 13, 12; shared | 0.50 to 0.55 | 1.07 to 1.14, 2.12 to 2.21 |
| | | The same | 9, 9; 7 | 0.48 | 1.07, 2.15 |
| aa0dba7 | 100,000 | 51; 27, these with 4 cores | 31, 29; 24 | 0.60 | **1.16, 2.52**, with six faults |

Other machines had 2 cores. The p99 of 8.57 s came from one three-core generator that its host starved: it had 439 answers missing after a drain of 10 s, and the others' p99 was about 2.85 s. Later generators had 4 cores.

- **The entry is limited by packets, and workers by bytes.** A four-core replica with 2,000 members sealed after 27 ms in the median, and a two-core one with 1,000 after 36. A worker gained little from two more cores.
- **Shared workers are faster at a small size, and unstable at a large one.** Once a round takes over half a second, its shares meet the next round's onions, which keeps it slow. Dedicated share workers have no such loop.
- **The first rule for slow workers lowered P** from 25 to 21 and from 46 to 40, because one noisy hop cost all five. It now needs a large gap in speed.

## Why 2.52 s

The p99 is the wait for a slot, three more rounds for a text of four fragments, the client's lead of 0.13 s, and 0.72 s from the close to the answer. So it follows the decision, millisecond for millisecond.
The decision takes 595 ms against a [roofline](superseded-figures.md#a-round-against-its-roofline) of 208. In the traced runs, the last Peel of a hop ended 20 to 60 ms after the median one.
With eight workers and 15,000 members the same steps took 0.43 s, so 0.35 s needs faster or quieter machines. The one large gap that is not waiting for a slow machine is staging: a mailbox shard's commit takes 23 to 38 ms, where a hop's takes 4 to 6.

The verdict's p99 of 5.64 s was not traced. Letting replies [wait for the next receipt](member-cost.md) probably costs it 0.4 s: on one machine it went from 3.6 to 4.1 s between 29e50c0 and 8e50ee1.

| Rejected on paper | Why |
| --- | --- |
| Compress texts, so that 1,500 bytes take two or three fragments | The exit would learn how well a text compresses |
| Rounds of 400 ms | A quarter more packets at the entry, which is the bottleneck, and over 70 MB/hour |
| Shorter replies in rounds without reads | About 12% of the bytes between servers, none on the critical path, and slower catch-ups |

## Three sites

| Commit | Members; servers | Entry shards; workers, P | p99 before the outage | p99 around it | Longest gap |
| --- | --- | --- | --- | --- | --- |
| cca9ae0 | 15,000; 93 | 5; 9, 8, across sites | 3.0 s | No outage | |
| cca9ae0 | 15,000; 138 | 5; 18, 5 | 2.9 s | 5.8 s over the whole 50 s | 4.4 s |
| 406b21c | 25,000; 108 | 4; 12, 11, across sites | 3.7 s, and 5% refused | 12.5 s | 3.6 s |
| 406b21c | 25,000; 168 | 4; 24, 7 | 2.8 s | 7.9 s | 1.6 s |
| 8e50ee1 | 25,000; 195 | 7; 27, 8 | 2.7 s | 5.7 s | 3.6 s |
| 49ad5bb | The same, on other machines | The same | 2.4 s | 5.1 s | 3.1 s |

[The gap of 4.4 s](failover-cost.md) was a detector that overload switched off. In the fourth row the surviving entry replicas saturated, and sealed 300 to 650 ms late for the whole outage.
In the fifth, every group had a new leader within 0.35 s of the first, but one round still took 3.9 s.

The last run's trace shows a likely cause. The new site mixed six rounds at once, and four of them had already published their rows: they lacked only their replies, whose state had been in the lost site.
The first round that members were waiting for left the exit after 3.1 s. Mixing undecided rounds first, or giving up those replies, should shorten that. Neither is built.

## One-core machines

Each cell is onions/s and the p99, at that many members.

| Servers; commit | | | | |
| --- | --- | --- | --- | --- |
| 21; 8ee8b09 | 1,500: 2,872, 2.5 s | 2,000: 1,043, 13 s | 2,500: 130, unfinished | 3,000: 139, unfinished |
| 84, proportional; 8ee8b09 | 6,000: 356, unfinished | 8,000: 65, unfinished | 10,000: 67, unfinished | 12,000: 0, unfinished |
| 21; with [one controller](live-reads-shedding.md#one-controller-for-both-loads) | 1,250: 1,681, 9.1 s | 1,500: 1,776, 8.3 s | 1,750: 1,033, 10 s | 2,250: 1,102, 12 s |
| 84, proportional; the same | 4,000: 8,032, 2.4 s | 5,000: 8,763, 6.0 s | 6,000: 5,318, 9.1 s | 8,000: 3,843, 16 s |
| 84, with 5 entry shards, 5 fronts, P = 8 and dedicated control; the same | 5,000: 10,010, 2.2 s | 6,000: 12,000, 2.9 s | 7,000: 13,984, 4.1 s | 9,000: 14,811, 7.6 s |

The unfinished runs failed the checker, mostly with missing answers. One also had 55 members who were shown as online and not stalled while nothing was delivered. No run of the last three rows had a violation.
The third row was past its peak at every load, so its ratio would flatter the larger networks, and the manual compares them with the first.
Past the peak, throughput still falls by half: offers and refused submissions cost packets that nothing sheds.

## One machine

Three runs of aa0dba7 had 25,000 members and the flood of 2,000 reports/s on all 32 cores of machine A, beside a few other jobs. The cores saturated: the generator took 11 and hop 1 11.
One run ended because the flood could not start. The others read every delivery, with a p50 of 3.3 and 5.1 s and a p99 of 8.8 and 19.1 s, and left 8,021 and 28,642 reports unanswered after a drain of 30 s.
They took 740 and 1,140 µs for each onion, where [435 would fit](member-cost.md).
