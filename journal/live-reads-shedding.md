# Live reads under load

## Problem

With 25,000 members on 108 virtual machines, rounds took 0.40 s with live reads off, and 1.3 to 1.6 s with them on. Every front asked for its shares at the same instant, so 9 MB queued on each
worker's link. Workers became outliers, which moved their tasks and shares to the next ones. On one saturated machine, verdicts fell from about 1,000/s to 170/s.

## The first design: pacing, and shedding by halves

A front spread its requests over 200 ms. When offers or shares were late, it asked each session in only every second, fourth or eighth offer. It recovered after 8 to 128 calm rounds. Commit 2672726 has it.

Rounds recovered, and the tail did not: the p99 was 27 s ([quarter-burst](quarter-burst.md)). The faults were these:

- A group with 5 posts/s needs 2.7 of the 4 slots. At half the rate it falls behind for as long as that lasts, and its rows leave the window.
- Late rounds caused shedding whether or not live reads had delayed them.
- A skipped round lost its query, although members kept posting.
- Pacing took 179 ms from segments to shares, for requests of 54 ms. It also moved the last shares into the next round's forward pass, which a burst would have preceded.

## Options

The model in `throttle_test.go` has one link, whose capacity is a share of one query for each session and round.

| Option | Rate at a capacity of 0.9, 0.6, 0.3 | Longest request | Verdict |
| --- | --- | --- | --- |
| A send buffer of 128 KB | Not modelled | | On real machines it ended the hedges, and rounds were as slow |
| Multiply the rate by the limit over the requests' mean duration, in bounded steps | 0.80, 0.55, 0.29 | 1.6 to 2.7 s | It oscillates, because a queue integrates the rate. Five rounds after the overload, the rate was still as low as 0.12 |
| A fixed window of two queries for each session | Not modelled | 2 intervals over the capacity | Requests would time out at a capacity of 0.5 |
| A window of twice the shares that arrived since the last offer | 0.90, 0.60, 0.30 | 1.04 s | Chosen. It needs no clock or threshold, and recovers by doubling |

The window falls by at most a fifth in an offer, so that a failover sheds nothing. Late rounds lower the rate only where live reads share nodes with rounds, and only to a half.
Their limit is the governor's delay budget. Shares must be slow too: across three sites, offers came 1.04 s after the close, near that budget, while shares took 35 ms. Pacing is gone.

## Catching up

A session is owed a query for each round number, up to five. An offer asks for a second query while one is owed, under another query number, so no vector or pad repeats.
A new session is owed two, and a failed share is owed again. None of that depends on what the member has waiting. A further offer of the same table would have cost another pass of writes, and come later.

## Measurements

One machine at a load average of 130, which varied more than small effects do. One run each, of 2672726 and 7c5869d, which still paced on shared nodes.

| Run | Design | Read live | Send to read p50, p99, maximum |
| --- | --- | --- | --- |
| 1,000 members and a group with 4 posts/s, on shared nodes with links of 150 Mbit/s | First | 69% | 10.7 s, 20.1 s, 23.8 s |
| | Window | 100% | 1.6 s, 3.2 s, 4.5 s |
| The same on dedicated nodes, where 35% of submissions were refused, probably because the emulator lacked CPU | Window | 99% | 3.3 s, 7.7 s, 14.8 s |
| `live-failover.toml`, which stops every round for 2 s | First | 99% | 0.60 s, 2.7 s, 3.8 s |
| | Window | 100% | 0.53 s, 2.3 s, 2.6 s |

Seven more runs with limited links, at load averages of 110 to 400, refused 70 to 100% of submissions with every build, and six did not finish their backlog. They show nothing.

The price on the limited links was later rounds: offers followed their close by a median of 0.88 s instead of 0.51 s. [Real machines](live-reads-nodes.md) reached a p99 of 2.28 s at 15,000 members.

## One controller for both loads

A network of 84 one-core machines, whose entry replicas were also fronts, collapsed at 6,000 members: it carried 356 onions/s of 12,000. The governor had cut each member to 4 slots in 64 rounds,
and the fronts still answered every query, because shares took 151 ms and the rule above waited for 250. The queries' packets kept the replicas saturated, so smaller rounds were no faster, and the governor kept cutting.

Two controllers with separate signals cannot divide one resource. Queries now follow the slot allowance wherever they share a node with rounds: a member that may write in every fourth round also queries in every fourth.
That replaced both delay limits, the floor of one half and the recovery step. A distant network that is slow but not throttled still sheds nothing.

## A review of the tests

The first design's tests got larger delays when its limits became absolute. That code is deleted, so they hide nothing now.
The test that went with the rule for late rounds had the only case of a failover. `TestFailoverOfSharesCostsNoQuery` restores it: after a stall of 1 s, every session has made up its queries within 10 rounds.
