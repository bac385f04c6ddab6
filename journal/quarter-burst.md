# Live reads on real machines

## Problem

Live reads met their latency target on one machine at 12,500 members. The full burst costs about 250 core-hours a run, so a quarter came first: 25,000 members, 2,000 deliveries/s and
500 reports/s on 108 servers, laid out as in [the full burst](superseded-figures.md#method). It missed by so much that the full burst was not run. Each row is one run, on one of three sets of machines.

## Runs

| Set | Build | Mean close to decision | Refused | Send to read p50, p99 |
| --- | --- | --- | --- | --- |
| 1 | Before live reads (40d808e), 20 s | 0.48 s | Not recorded | Two generators: 3.9 s and unfinished with a lively group, 2.3 s and 8.2 s without |
| 1 | 686159b with live reads off, 20 s | 0.40 s | 0.3% | The same two: 3.6 s and unfinished, 2.0 s and 8.0 s |
| 1 | 686159b, 40 s | 1.56 s | 35% | 3.3 s, 20.6 s |
| 1 | The same with send buffers of 128 KB, 20 s | 1.32 s to the offer | 22% | The first generator: 2.5 s, 8.5 s |
| 2 | With [pacing and shedding](live-reads-shedding.md) (f18c3cc), 90 s with two faults | 0.60 s | 9.7% | 1.6 s, 26.3 s. In the first 30 s: 1.2 s, 4.1 s |
| 2 | With fixed limits for shedding: run B | 0.66 s | 3.4% | Without the lively groups: 1.4 s, 5.0 s |
| 3 | The same limits (fa83a80): run A | 0.94 s | 6.5% | 1.8 s, 27.7 s |

Set 1 kept machines that lost up to 1.4 cores to their hosts. Sets 2 and 3 left out the slowest tenth by a 6 s hashing test. No run that waited for its backlog had a violation.

## What they showed

- **The forward pass alone gained 80 ms,** from 0.48 to 0.40 s. Live reads then took back 200 ms or more, although workers averaged 0.8 of their 2 cores. A worker's 9 MB of shares pass through its tunnel in a burst, ahead of the next round's onions.
- **Workers become outliers from their own traffic.** In the first run with live reads, workers of hops 2 and 3 changed level every second, with lags of 30 to 200 ms. Each moved its tasks and shares to the next, which then lagged. In set 2 the same cascade followed the loss of one worker, and lasted 10 s.
  Run A had outliers and hedges at hops 2 and 3 with no fault. Its logs were not kept, so the same cause is likely and not shown.
- **Shedding must be a last resort.** Its first limit was 750 ms from the close to the offer, with recovery below 600 ms, and the normal delay was 580 ms. After a worker's loss, the p99 stayed at 17 to 32 s for the rest of the run.
  At half the read rate, a group with 4 posts/s has almost no slack. The limit is now 1,125 ms, just below the delay at which rounds are skipped, and the estimator of the least delay is gone.
  Run B suggests that this helps, but lacks the generators that would show it. Run A shed at the full period of 8 anyway.
- **Across sites, the network did not behave as [its emulation](sites.md) at 1,500 members.** Keeping a round in one site gives each worker three times the onions, and the decision took 1.31 s. Fronts shed at the full period before any fault.

## Wrong guesses

- *A small send buffer would keep shares out of the mix's way.* It ended most hedges, and rounds were as slow.
- *Mean bandwidth was the limit to check.* It was about 28 MB/s each way for a worker, of about 100. The bursts matter.

## What to try next

All on paper.

1. Spread a lost or slow worker's tasks and shares over all the others, and not onto the next one. Keep a worker's own traffic out of its outlier lag.
2. Give shares their own workers, so that no share queues ahead of an onion.
3. Shorten mix replies in rounds without reads. That removes about 4 KB of a member's 22 KB a round between servers.
4. Shed by one slot at a time, and not by halves.
