# The round interval, slots, record sizes, and what goes in a slot

## Problem

The target is a send-to-read p99 of 3 s within 25 MB per foreground hour. With 1 s rounds and 2 slots, lightly loaded runs had a median of
2.2 s and a p99 of 3.9 s, while a round took 0.2 s to commit. So the tail was not in the servers.

## The bound

`BenchmarkSlotQueueing` replays a workload's sends through each member's slots, with no other delay. It leaves out members over
their slot rate, as the summary does. These are p99 values in seconds, with Zipf 0.5 and, in parentheses, uniform traffic. Add 0.4 to 0.7 s for the
client's lead and the round trip, and one round if the index misses the next fill.

| Slots | 2,000 messages/s, 25,000 members | 8,000 among 25,000 | 8,000 among 100,000, with groups |
| --- | --- | --- | --- |
| 2 per 1 s (the first default) | 2.97 (2.05) | 4.96 (3.76) | 2.68 (2.05) |
| 3 per 1 s | 2.03 (1.99) | 3.64 (2.49) | 2.00 (1.99) |
| **1 per 0.5 s** | 2.26 (1.48) | 4.24 (2.86) | 1.87 (1.48) |
| 2 per 0.5 s | 1.33 (1.00) | 2.05 (1.35) | 1.06 (1.00) |
| 1 per 0.5 s that holds both a write and a read | 1.94 | 2.71 | 1.57 |

An earlier version replayed half of the members, and gave 2.01 s for the chosen row. Uniform traffic would make the targets easy, but it is not
realistic, so the workloads keep their skew.

## Schedules

| Option | Result |
| --- | --- |
| More slots while a member has a queue | On paper: the entry would see who is talking (I10) |
| 3 slots per 1 s | 6,250 members: p99 3.3 s in place of 3.9 s. 27.2 MB per hour, and 40% more onions |
| **1 slot per 0.5 s** | 6,250 members: p50 1.3 s, p99 3.1 s, 23.1 MB per hour. The entry needed 4.9 cores in place of 3.3 |
| 2 slots per 0.5 s | Simulated only. About 37 MB per hour, and twice the onions |
| A write and a read in each slot | Simulated only. No more onions, but a reply needs a second trailer: about 26 MB per hour. The best next step if the budget grows |

The 0.5 s rounds were first rejected, because the entry's CPU was the limit and background traffic doubled. The second objection was an
accident of counting in rounds. The peak rate, the catch-up, the background period, the key periods, the posting lag and the report timeouts are now
durations, converted by the network. The index, which really is per round, [was shrunk](dummy-hints.md#rounds-of-500-ms).
The limit of three undecided rounds stays in rounds, because it is a promise. So rounds are skipped at half the former decision latency.

The background period is 64 s, because 32 s measured 11.1 MB per day against a budget of 10. A group's posting lag must exceed it.

## Record sizes

`quarter-burst-sizes.toml` with 1,000 members, 80 messages/s, 30 s and no flood. One run each, on the same 2,337 messages. 5% of them have 700 bytes or more.

| `record_body_size` | `records_per_reply` | MB per hour | p50, s | p99, s | Verdict p50 of 7, s |
| --- | --- | --- | --- | --- | --- |
| 256 | 1 | 18.4 | 1.38 | 6.16 | 3.5 |
| 256 | 2 | 23.8 | 1.16 | 5.33 | 3.5 |
| **512** | **1** | 21.4 | 1.11 | 3.13 | 2.5 |
| 512 | 2 | 28.8 | 1.10 | 3.01 | 2.5 |
| 1,024 | 1 | 28.7 | 1.14 | 2.24 | 2.0 |
| 1,024 | 2 | 39.8 | 1.14 | 2.19 | 2.1 |

512 and 1 is the fastest within 25 MB. A second record gains little, because the writer still sends one fragment a round. At equal
bytes, the larger body is clearly better. Each 100 writes per second in a member's bucket add 1.4 MB per hour.

## The commitment batch

16 was [chosen](commitment-trees.md) when a signature cost 22 µs. The vector kernel signs in 3 µs or less, and then bytes matter more: at 12,500
members, a batch of 1 used 16% less server CPU and 18% fewer client bytes, and its p99 was 4.7 s in place of 5.5 s (one run). In rounds of 200,000 the two
were level. A short report also has 2 fragments, not 3. So the default is 1. Without IFMA, that measured about 100 µs more per onion over five hops.

For reference, Onion Franking's repository gives 3.1 µs per hop for its MAC trailer. That is quoted, not measured here. Only its first server attests,
and [a recipient cannot check the MAC](franking.md).

## The order of a member's operations

`BenchmarkSlotOrder` gives these p99 values for the three workloads above.

| Order | p99, s |
| --- | --- |
| **Turns between flows, the longest-waiting first** | 2.26, 4.24, 1.87 |
| The same, with group reads last, nearly as the client has them | 2.26, 4.24, 1.85 |
| By arrival | 2.22, 4.27, 1.82 |
| By the message's send time, which a reader cannot know | 2.19, 4.25, 1.79 |

The order hardly matters, and turns protect a member from a flooding contact, so they stay. A wrong guess: that treating group reads as bulk work
caused a tail. Promoting them gained nothing, and let an author's reads of its own posts delay its next write. It was reverted.

An audit found two needless uses of slots:

- The count of rounds for which bulk work had waited also advanced when none was waiting. With one slot, bulk work then overtook messages at once.
- Probes for a resolution began a round or two after the verdict. They are now at least 4 s apart.

In a group that the load generator sets up, each member's first post also announces its name, as after a join. On paper, that is 80% more posts in
`burst.toml`, or under 1% of the slots. Neither the bound nor the summary counts them.

## The verdict's tail

Verdict p99 was 8 to 13 s with or without a flood, while flooding members, who have free slots, had 3.4 s. So the cause was in the client. A busy
recipient files the most reports, and each fragment and probe was bulk work that waited four rounds.

These runs have 1,000 members, 250 messages/s of which 3 or 4% are reported, and about 180 verdicts each.

| Reports | p50, s | p99, s |
| --- | --- | --- |
| Bulk work, the answer after 4 rounds, and a probe 0 or 1 round later at random | 4.0 | 8.5 |
| Ordinary turns, the answer after 3 rounds, and a probe in that round | 3.0 | 8.5 |
| The first row, with 80 flood reports/s, three seeds | 4.0 | 9.4, 6.5, 7.4 |
| **The second, but first in every other round**, run beside the previous row | 2.9 | 5.5, 5.0, 5.0 |

Ordinary turns failed because a report needs three of them, each behind the member's whole queue. In the paired runs, delivery p99 did not rise:
3.9 to 4.3 s against 4.2 to 4.4 s. The remaining tail is probably members with several reports at once; that was not isolated.

The random round hid nothing: the exit sees the answer arrive a fixed number of rounds after the report. The mailbox tier must hold an answer when its round
opens. Three rounds leave 1 s from the report's close, as two rounds of 1 s did. With two, moderation would often be just too late, and whether it is could depend on the verdict.

## The client's CPU

With thousands of clients in one process, an idle round costs cache misses, which a microbenchmark does not show. Listing the readers that have work, and computing
hints 16 rounds at a time, took filling and index matching from 6.3 to 2.4 µs per member and round (5,000 members, one profile each).

A message cost both ends about 0.9 ms there. [client-cpu.md](client-cpu.md) describes how that was reduced.
