# Slots per round, the round interval and the commitment batch

## Problem

The target is a send-to-read p99 of 3 s within 25 MB per foreground hour. Lightly loaded runs had a median of 2.2 s and a p99 of 3.9 s,
while a round took 0.2 s to commit. So the tail was not in the servers.

## The bound

`BenchmarkSlotQueueing` replays a workload's sends through one FIFO queue for each member, with no other delay. It leaves out members over
their slot rate, as the summary does. These are p99 values in seconds. Add about 0.65 s for the client's lead and the round trip.

| Slots | 2,000 messages/s, Zipf 0.5 | Uniform | 8,000 messages/s, Zipf 0.5 | Uniform |
| --- | --- | --- | --- | --- |
| 1 per 1 s | 5.34 | 3.58 | 9.80 | 10.72 |
| 2 per 1 s (chosen) | 2.84 | 2.04 | 4.83 | 3.54 |
| 3 per 1 s | 2.10 | 1.99 | 3.42 | 2.51 |
| 4 per 1 s | 2.00 | 1.99 | 2.75 | 2.00 |
| 1 per 0.5 s | 2.01 | 1.47 | 4.19 | 2.75 |
| 4 per 2 s | 4.28 | 3.98 | 6.28 | 5.45 |

With the default, 3.7% of the messages wait for a slot at 2,000/s, and 21% at 8,000/s. Neither latency target can be met with those
settings on skewed traffic. Uniform traffic would allow both, but it is not realistic, so the workloads keep their skew.

## Options

The measured rows have 6,250 members, one run each.

| Option | Result |
| --- | --- |
| More slots while a member has a queue | On paper: the entry would see who is talking (I10) |
| 3 slots, `commitment_batch` 1 | p99 3.3 s in place of 3.9 s, with no member over its rate. 27.2 MB per hour, and 40% more onions |
| 1 slot per 0.5 s, `commitment_batch` 1 | p50 1.3 s, p99 3.1 s, 23.1 MB per hour. The entry needs 4.9 cores in place of 3.3, receipt p99 is 93 ms, and background traffic doubles |
| 2 records per reply | On paper, it helps only when both are in one mailbox. It adds 12 MB per hour, and measured 12 to 26% more server CPU |
| 256-byte records | On paper: 3.7 MB less per hour, but longer texts take more slots, which are the scarce resource |

Both faster schedules need more CPU, and CPU was already the limit at 12,500 members on one machine. So the default stays, and
`foreground_slots` is a parameter. An operator with spare entry capacity should take the 0.5 s rounds.

The background rate is 1 slot in 64 rounds, because 1 in 32 measured 11.1 MB per day against a budget of 10. A group's posting lag must
exceed that period, so it went from 40 to 72 rounds.

## The commitment batch

16 was [chosen](commitment-trees.md) when a signature cost 22 µs. The vector kernel signs in about 3 µs, and then bytes matter more: at 12,500
members, a batch of 1 used 16% less server CPU and 18% fewer client bytes, and its p99 was 4.7 s in place of 5.5 s. In rounds of 200,000 the two
were level (222 to 276 µs per onion against 228 to 313). Without IFMA, a batch of 1 adds about 100 µs per onion over five hops.
The evidence for 1 is one run on one kind of CPU, so the default is still 16.

For reference, Onion Franking's repository gives 3.1 µs per hop for its MAC trailer. That is quoted, not measured here. Only its first server attests,
and [a recipient cannot check the MAC](franking.md).
