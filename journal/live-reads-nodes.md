# Where live reads run

## Problem

On 108 virtual machines, live reads raised the time from close to decision from 0.40 s to between 0.6 and 0.9 s ([quarter-burst](quarter-burst.md)). Shares ran on the mix workers,
and fronts on the entry's replicas. A lost or slow worker's shares all moved to the next one, and a lost front's members to two others.

## Dedicated nodes

A topology can list `fronts` at hop 1, and `share_workers` at hops 2 to 4. Without them it is served as before, so the first release's topologies stay valid.

A dedicated front has no log, so it must get the suspensions elsewhere. Moderation's stream alone would lift every suspension if the front restarted during an outage of moderation.
It therefore loads a shard's copy before it serves, and then follows moderation.

One run each of 7c5869d, with 15,000 members, the burst's mix, the flood and 7 dedicated fronts, on two-core machines that move about 100 MB/s each way:

| Entry replicas | Workers of a hop | Send to read p50, p99 |
| --- | --- | --- |
| 9 | 6 that mix, with P = 5, and 5 that serve shares | 1.25 s, 2.59 s |
| 9 | 9 that do both, with P = 8 | 1.22 s, 2.50 s |
| 15 | The same | 1.00 s, 2.28 s |

**The guess that shares need their own workers was not borne out.** Pooling was as fast with two machines fewer: shares and onions mostly use a worker's link at different times of a round.
Dedicated workers remain for operators whose mix workers have no spare bandwidth. The entry's replicas are different, because they are busiest around a close, which is when answers leave.

## Spreading

| Option | Verdict |
| --- | --- |
| Rendezvous hashing of sessions over all workers | Even, but every front calls every worker, and sends each the broadcast rows |
| Ranges of positions over all fronts, then the next worker in the caller's site | Built first. Uneven across sites, and a lost worker doubles the next one's load |
| Ranges within each site, with each part of a range failing over to another of six neighbours | Chosen. Within 5% of the mean, and a sixth more after a loss (`TestRequestsSpreadEvenlyWithAndWithoutALostWorker`) |
| A front also follows the buckets of four neighbours, instead of two | Not built. The publishers would send two thirds more, on every round's critical path |
| A bucket's members use all three fronts that follow it | Chosen. No more is fetched, and a lost front's members go to four others, a quarter each. A table has a third of the sessions |

## Starting the requests

At the full burst (f61bee1, 54 fronts, 27 share workers a hop), a worker had about 50 requests at once, each on its own connection. Hop 4's workers sent 44 MB/s, of which hop 3's received 33:
the rest was lost and sent again. All requests ended together, so offer to answer took 220 ms. Two workers timed out 344 requests while they answered every probe, so nothing was hedged.

| Option | Verdict |
| --- | --- |
| Fewer, larger requests | On paper. Each connection's initial window is 600 KB at that packet size, so even nine overflow the queue |
| A fixed window | On paper. With 120 ms of round trips between operators, 2.2 MB would stretch an offer's shares over 450 ms |
| A window that grows with the least latency | Chosen. It is tested in a model only |
| Hedge a slow request | On paper. Every hop would see the delay and send a copy, and an overload would double |
| Send what the window has held back for half an interval to neighbouring positions | Chosen. It copies nothing, and changes all three workers, so the front need not know which is slow |
| On shared workers, shares wait for the forward pass | On paper. A share needs three hops, so it would wait for three passes in turn |

## The full burst, computed

With 48 fronts, 64 buckets and 48 workers a hop, a bucket's segment has about 87 rows and the broadcast segment 78. In each round, each of 12 publishers sends 1.9 MB, and each of 7 relays 0.6 MB.
A worker receives about 0.7 MB of rows and 9 MB of shares. So shares stay the bottleneck. The calculation missed the losses above, because it counted bytes and not connections.
