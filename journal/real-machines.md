# Running on real machines

## Problem

Everything had run only on loopback. The goal was the unscaled burst at a p99 of 3 s. It was not reached, and not attempted at full size; docs/scaling.md has the results. Every figure here is from one run.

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
