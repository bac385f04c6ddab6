# Running on real machines

## Problem

Everything had run only on loopback. The goal was the unscaled burst at a p99 of 3 s. It was not reached, and not attempted at full size; [a later version](full-burst.md) carried it. Every figure here is from one run, with 1 s rounds.

## Results

| Network | Servers | Entry shards | Workers per hop, P | Mailbox shards | Dedicated control nodes | Generator machines |
| --- | --- | --- | --- | --- | --- | --- |
| Small | 51 | 4 | 3, 3 | 1 | 21 | 8 or 10 |
| Medium | 204 | 24 | 18, 18 | 7 | 21 | 40 |
| Large | 830 | 100 | 90, 45 | 15 | 35 | 170 |

On one-core machines:

| Network | Load, duration | Onions/s | Send to read p50, p99 | Checker |
| --- | --- | --- | --- | --- |
| Small | 4%, 20 s | 8,400 | 5.5 s, 7.2 s | No violation |
| Small | 6%, 20 s | 10,300: saturated | 11.3 s, 19.1 s | No violation |
| Medium | 15%, 20 s | 31,900 | 6.0 s, 7.7 s | No violation |
| Medium | 24%, 20 s | 31,000: saturated | 12.3 s, 31.9 s | No wrong answer; 13 reads and 9 verdicts missed a 40 s drain |
| Large | 30%, 60 s, with 11 power losses and 4 pauses of random nodes | 20,200: throttled | 12.9 s, 54.9 s | All 117,003 messages and 36,172 verdicts right. 120 rounds committed and 2 aborted. 2 generators missed the start, which counts as 2 `interrupted` histories |

The small network on four-core machines:

| Load | Conditions | Send to read p50, p99 | Receipt p99 |
| --- | --- | --- | --- |
| 10%, 21,300 onions/s | | 6.2 s, 7.9 s | 60 ms |
| 4%, 8,500 onions/s | | 3.6 s, 5.4 s | 32 ms |
| 4% | 20 ms round trips between neighboring operators | 4.4 s, 5.9 s | 43 ms |
| 4%, 50 s | The same, and one machine of each of the seven groups loses power and stays down | 3.5 s, 5.4 s | 32 ms |

## What broke

**Hedging fed on itself.** The first run had 27 two-core servers. With 25,000 members it collapsed during set-up, and with 7,000 hop 1 peeled 956,000 onions for 377,000 admitted. A health probe shares its TCP connection with bulk data. At 100 MB/s it waited behind megabytes, passed the fixed 200 ms timeout, and started a copy of the task, which sent the same megabytes again.

These went in together, so their separate gains are unknown:

- Any byte from a node counts as an answer, and a silence that ends lengthens that node's timeout.
- A copy of a slow task that turns out no faster stops such copies for 30 rounds.
- A wide exchange probes only its stragglers, and a subscription only when its next message is due.

After them, on 204 machines: 1,554,802 peeled for 1,554,010 admitted, with 17 hedges.

**All joins went to the four addresses in the invite code.** Forty generators with 256 concurrent joins each joined about 2 members a second each. A process that already knows the entry's topology now uses all of it, and the slices share one concurrency limit: 1,100 joins/s in all. An invite code still names the same four replicas, which will matter if many real members join at once.

**Not fixed: a cold start of a large network retries too fast.** In the large network's first half minute, hop 1 made 2.15 million fetch attempts while connections formed, and 2 rounds aborted. `transport.Hedge` retries a node every 100 ms with no backoff. It settled unaided.

**Not fixed: the large network throttled itself.** When 30,000 members connected within about 10 s, 2 rounds aborted, the slot divisor rose, and 80 s later one generator's rate was only just back to normal. Some tunnels were reported as unresponsive in those seconds. The cause was not isolated.

## Wrong guesses

- *CPU would be the limit.* Peeling was 3% of a worker's profile. The tunnels, system calls and copies were the rest.
- *Per-packet costs would amortize, so 204 machines at half their CPU would carry twice the load.* They saturated at the same 31,000 onions/s: submissions arrive in a short window, so the entry's mean CPU hides its peak.
- *More cores would cut latency.* Four-core machines cut the receipt p99 from 527 ms to 32 ms and carried 2.5 times the load, but with 7,000 onions per worker the p50 was still 6.2 s. That comparison also includes record coalescing and a wider spread of submissions.

## Why 3 s is out of reach on this network

Slot queueing alone takes 2.84 s at the p99 ([slot-schedule](slot-schedule.md)), and that assumes that the index arrives within the next round. The burst's forward pass is 2.9 GB in series. At 100 MB/s per machine, 0.5 s needs P of about 60, where the exchange's fixed cost is already about 1 s (measured at P = 45 with 300 lanes).

## What to try next

All on paper.

- Carry the burst, at about 8 s, on ten times the four-core small network: 40 entry shards, P = 30, 10 mailbox shards and 80 generators, or about 1,600 cores.
- `commitment_batch` 1 removes about 38% of the reply bytes and 20% of the forward bytes.
- Gather an entry shard's three lanes on one replica, which divides hop 1's fetches by three.
