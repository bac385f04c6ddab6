# Shortening the forward pass

## Problem

At the [full burst](full-burst.md), a round took 0.58 s from its close to its decision, against a target of 0.35 s. An empty round at P = 48 took 0.24 s.
Across three sites, a round took 32 round trips.

## Roofline

At the burst and P = 48, a worker has 2,170 onions, or 2.3 MB. The test machines have 2 cores, round trips of about 3 ms, and tunnels that carry 100 to 290 MB/s on those cores.

The measured columns are from 53 such machines: P = 7, the burst's onions for each worker, default parameters but for 8 slots a member, and no `sysctl`.
Each figure is the median over 42 rounds of the time at which the last machine finished, less that of the row above. The two versions alternated three times in one run.

| Step | Bound | Roofline, ms | Before | After |
| --- | --- | --- | --- | --- |
| Seal | 20 ms, a commit, and its notice to the followers | 26 | 49 | 43 |
| Hop 1's Peel | 1,270 onions of 11 µs or more | 7 | 30 | 23 |
| Four exchanges | 2.3 MB each | 38 to 98 | 93 | 91 |
| Four transfers between hops, with Peel and the binding | 2.3 MB, or 12 ms of Peel, or two round trips | 54 to 98 | 186 | 164 |
| Staging | A small transfer and a commit | 7 | 31 | 21 |
| Decision | Two messages and a commit | 7 | 16 | 16 |
| **Close to decision** | | **139 to 243** | **405** | **358** |

An exchange runs at the tunnel's lower rate. A transfer between hops takes about 40 ms, near the sum of its bytes and its Peel, because the tunnel and the Peel share two cores.
With 10 Gbit/s interfaces and 8 cores, the same model gives about 0.08 s.

With a site for each replica, and [workers beside their leaders](sites.md), the bound is seven commits of one round trip each, plus 20 ms: 0.3 s at 40 ms.

## Each change

The first two columns are medians of 40 to 43 rounds, with the variants alternating three times. Each row includes those above it.
In the first, several of the 58 machines lost 15 to 45% of their CPU time to their hosts, two of them with control replicas. The second omits the five worst.

| Change | P = 8, starved machines | P = 7 | P = 48, empty |
| --- | --- | --- | --- |
| None | 592 ms | 405 ms | 871 ms |
| The mailbox asks half a round before the close | 500 | | 564 |
| The seal is hop 1's binding | 466 | | 571 |
| Requests for replies trail the forward pass by P ms | 484 | | 456 |
| A slice is peeled without waiting for the other seven | 518 | 361 | 370 |
| Replies wait for a forward pass on the same node | 480 | 372 | |
| A slice's digest is sent ahead of its elements | | 358 | |
| Worst round of the first and last rows | 828 and 628 | 496 and 701 | 931 and 377 |

The standard error is about 13 ms in the first column and 8 in the second, and the machines drifted by as much. So only the first two changes have a clear gain of their own.
The third column has 3 or 4 rounds a row, with five hops on the same 48 machines, one of which lost 46% of its CPU time. It shows a direction only. Other periods on such machines mostly had empty rounds of 0.20 to 0.33 s.

- **Early requests.** The request used to cross nine transfers backwards from the close, before any data moved.
- **Hop 1's binding** repeated what the seal had committed, and followed the whole Peel. The simulation checks I4 at hop 1 without it.
- **The priority of the forward pass** gains only where the passes cross in the middle of the chain, as in the first column. It delayed replies by 30 to 50 ms.
- **The early digest** ended hop 2's binding 9 ms sooner, and the other hops' no sooner. It needs no new format: the same frame leaves in two writes.

## Across sites

`three-sites.toml` with 300 members and 4 slots each, at round trips of 40 ms. Both versions keep workers beside their leaders. The machine's 32 cores had a load of 110 to 380, so these runs
do not separate the versions, and the socket options' gain on long links is unmeasured.

| | Median close to decision, in each run |
| --- | --- |
| Without the changes above, and without socket options | 674, 682 and 1,890 ms |
| With them | 560, 709, 754 and 558 ms |

In the first of the faster runs, the seal ended after 109 ms, each of hops 2 to 5 took 64 to 77 ms, the staging 71 and the decision 85. That is 14 round trips, with seven commits.

## Socket options

| Options | P = 8, 17 to 42 rounds | P = 48, five hops on the same machines, 8 to 13 rounds |
| --- | --- | --- |
| Defaults: BBR | 582 ms | 1,212 ms |
| A 2 MB receive buffer, and a minimum retransmission timeout of 30 ms | 592 | 867 |
| Those with BBR; with CUBIC | 457; 460 | 867; 939 |
| Also a 200 KB send buffer | 444; 450 | 1,386; 1,126 |

At P = 8 the first two rows predate the changes above. At P = 48 the machines were nearly saturated, and drifted between 0.9 and 1.5 s, so that column proves little.
No option had a clear effect on these tunnels, whose packets are 60 KB. So the choice follows from what a long link needs, where 200 KB would limit a flow to 5 MB/s:

- BBR is the only setting of a socket that avoids slow start after an idle period.
- `SO_RCVBUF` stops the buffer's growth, and most systems cap it at 208 KiB. Raising `SO_RCVLOWAT` once grows the buffer without that.
- The send buffer keeps its automatic size.

At P = 48, some rounds still had one stream that was 230 to 270 ms late. The cause was not found. The tunnels run over TCP themselves.

## Two collapses

Both were found with five hops' workers on the same 48 machines. Neither ended while it was observed, for 40 to 110 s.

| Observation | Cause | Change |
| --- | --- | --- |
| After a cold start, rounds that had aborted after 10 s were still running after 100 s, and a machine had 31,000 closed connections | Each stage started its own timeout, and each expiry canceled an exchange, which closes its connections | The deadline travels with the fetch. Sources refuse at the deadline, 2 s before a consumer cancels |
| The network stopped committing when its first members connected | Each front asked for the segments of six past rounds. Their inputs were gone, so every hop mixed them again at once | A node refuses a released round to the next operator |

With both changes, the same machines carried 104,000 onions a round, with health probes off. With probes on, the first change alone had not prevented a collapse.
The first one had about 20 hedges for each fetch. That was not measured again after [overload began to lengthen suspicion](sites.md).

## Wrong guesses

- *The P² exchange's overhead is the fixed cost.* On 2 cores, an idle worker used 22 ms of CPU time and 212 reads and writes a round at P = 4, and 25 ms and 357 at P = 16. At P = 48, a wave of requests
  crossed the whole chain in 25 ms. An empty hop took about 40 ms: 15 for its binding, and the rest waiting for the slowest machine twice.
- *Sharing machines among hops makes a cheap model of the burst.* It multiplied the probes and handshakes by five, and saturated the machines.

## Not built

| Option | Why not |
| --- | --- |
| One Peel for a shard's three lanes | It moves three times the bytes and the Peel onto one machine, to save requests that are no longer on the critical path |
| Many partitions' bindings in one command | Under load a binding ends within about 10 ms of its transfer, and old replicas could not apply the command |
| A lease that lets one worker bind an input in memory, and exchange while it commits | The previous hop could give that worker a false input, watch its exchange, and then have the true one bound on another |
| One multiplexed connection for each pair of nodes | It would end the handshakes after a cancellation, but every operator would have to upgrade at once |
| Staging merged with the decision, or the exit's binding with the staging | Each saves one commit: about 10 ms in one site. The second would weaken I4 |
| Fewer bytes for each onion | Of 1,050 bytes, 569 are the padded operation, and the rest the layers and the trailer. Each needs a new onion format |

## A second pass

A trace of 15,000 members with live reads, on 2-core machines at P = 8, gave these medians in ms after the close: the last seal 72, hop 1 106, hops 2 to 4 175, 226 and 290, the exit 324, and the decision about 400.

| Observation | Cause | Change |
| --- | --- | --- |
| The median lane sealed at 36 ms, and the last at 72 | 61 ms of that was common to a shard's replicas: the seal waited for the admissions of a replica without spare CPU, or of a stalled generator | [That replica's members send earlier](seal-timing.md#a-lead-for-each-replica) |
| The last Peel of a hop ended 12 to 26 ms after the median, mostly on one machine | A slow host | [Slow workers become spares](worker-roster.md) |
| Staging 600 writes took 53 ms | One command of 700 KB was sent, synced and applied in series, beside the rows of live reads | Up to 8 commands, of at least 100 KB. Later runs with as many writes for each shard took 33, 43 and 44 ms, on other machines. At the full burst, on busier hosts, it still took 56 |

A hop took about 60 ms, against 40 for its bytes at 100 MB/s. A later probe showed that limit to be for each pair of machines, and a profile that the two cores, shared with the tunnel, bind about as much. These were rejected on paper:

| Option | Why not |
| --- | --- |
| Exchange each slice as soon as it is peeled | It would save about 12 ms a hop. But the previous hop knows the slices, and a network observer would see how each divides among the partitions: 6 onions a part at the burst, where the exchange needs 32. It also has 8 times the frames |
| Peel at hop 1 before the seal | It saves at most 10 ms, and moves that CPU time into the part of the round in which the entry has none |
| Hold replies until the next forward pass has gone by | It delays them by about 120 ms, and the existing priority gained nothing measurable |
| Across sites, peel each lane on its own replica | One replica needs about 5 ms more for a shard's three lanes at a quarter of the burst, and 13 ms to send them. Crossing sites costs at least 20 |

Wrong guess: that BBR's probe of the round trip, which limits a flow to 4 packets for 200 ms every 10 s, caused the late streams. Over emulated links with 1,500-byte packets and round trips of 10 and 40 ms,
none of 840 bursts met it. At 10 ms, a burst of 290 KB took a median of 10 ms with BBR, and 62 with CUBIC. The late streams remain unexplained.
