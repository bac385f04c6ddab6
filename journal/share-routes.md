# Spreading shares over several workers

## Problem

At the full burst, an answer followed its offer by 220 ms. A share worker moved 16 MB a round at about 100 MB/s, and hop 4 sent a third more bytes than hop 3 received.
Each request went to the workers at the same relative position, so a caller had one or two callees.

**Wrong guess:** that 100 MB/s was a machine's limit. It was the same with 4 cores as with 2, and the next step would have been more machines.

## What one pair of machines carries

Ten two-core virtual machines each fetched 15 blocks of 1.1 MB twice a second, and served as many, over plain TCP with BBR. Each row has 8 rounds on each machine.

| Peers | Requests in flight | Median machine's median, ms | Worst round, ms |
| --- | --- | --- | --- |
| 1 | 15 | 204 | 392 |
| 1 | 1 | 302 | 549 |
| 2 | 15 | 182 | 390 |
| 2 | 4 | 83 | 354 |
| 4 | 4 | 79 | 157 |
| **7** | **7** | **72** | **123** |
| 7 | 15 | 84 | 314 |
| 7, with CUBIC | 15 | 73 | 235 |
| 7, with send buffers of 100 KB | 15 | 92 | 227 |

So the limit belongs to a pair, and several MB in flight to one peer overflow a queue. Cloud networks limit single flows too, and a switch drops a burst in the same way.

## Choice

A worker's range of positions has 8 *routes*. At hops 2 and 4, route i goes to the ith next worker, and at hop 3 it stays. Every caller then has 8 callees, loads stay even, and a session keeps its workers, so their caches work.
The cost is a copy of the broadcast segment for each callee: about 1 MB a round against 9 to 16 MB of shares.

These are single runs of 20 s with 30,000 members. The first two rows have four-core workers and predate the routes, and the others have two-core workers.

| Shares on | Window of a front | Offer to answer p50 | Hop 4's bytes sent, over hop 3's received | Send to read p99 |
| --- | --- | --- | --- | --- |
| 9 mix workers | None | 180 ms | Not separable | 2.38 s |
| 5 share workers | None | 290 ms | 1.32 | 4.51 s |
| 13 mix workers | 4.5 MB | 150 ms | Not separable | 2.21 s |
| 13 mix workers | 18 MB, which is none | 120 ms | Not separable | 2.12 s |
| 7 share workers | 9 MB | 140 ms | 0.93, since hop 3 also receives requests | 2.15 s |

A front now has a window of 1.1 MB for each route, which is 9 MB in all. One shared window would let a slow worker's requests fill it. No window at all was faster still, but it cannot protect a network of one or two workers.
