# Fronts and share workers

## Problem

Every session costs 4,352 bytes in each round on four links, two writes and a read at its front, and four products at each of four hops. The burst has 100,000 sessions over 78 fronts and 48 two-core workers a hop.

| Roofline, for one round of 500 ms | A front, 1,282 sessions | A worker, 2,083 sessions |
| --- | --- | --- |
| Bytes in, and again out | 5.6 MB: 19 to 56 ms at 290 to 100 MB/s | 9.1 MB: 31 to 91 ms |
| [Products](pir-kernel.md), on one core | 7 ms with GFNI, 28 ms with AVX2 | 12 ms, or 45 ms |

So the link sets the delay, provided that the hops overlap. A chain that stored and forwarded would take three times as long.

## Choices

- **Small requests, each on one connection and one goroutine.** A request has one table and at most 256 sessions, and its response streams in chunks of 64. Parallelism comes from concurrent requests, so no stage splits or reorders work.
- **A worker multiplies into the chunk that it received.** The plan was to compute its shares while waiting, and XOR them in later. That saves about 0.4 ms a hop on paper, but needs a buffer for the whole response and another pass, and wastes the work when a later hop is down.
- **Only the first of a round's concurrent requests carries a segment's rows.** The others name its digest, and the worker waits up to 100 ms for it before it reports a miss.
- **A hedge resumes at the next chunk,** because shares are deterministic. A request goes to three workers at most. Every refusal is retried elsewhere, since an older node's looks final.
- **Queries wait up to 2 ms for each other,** because the kernel works on 16 vectors at a time.
- **A heartbeat goes only to a silent session.** At first a late round caused one for every session, when the front was busiest. Frames were 16% above two for each answer in an overloaded run, and 2% in a later, less loaded one.

`BenchmarkChain` has full tables, and all three hops in one process, on a machine with a load of 50 on 32 threads. In three runs, 256 sessions took 10 to 12 ms, 1,280 took 20 to 22 ms, and 8,192 took 46 to 57 ms.

## Where the time goes

These are from profiles of 5,000 members on that machine, in µs of CPU for one session and round.

| Process | Total | Parts |
| --- | --- | --- |
| A front | About 64 | The offer's write 18, the answer's 24, the query's read 11, products 6, receiving shares 5 |
| Each of three workers | About 21 | Products and pads 8, sending 7, receiving 4 |
| The member, in the load generator | About 55 | Mostly its two reads and its write |

Three quarters of a front's writes are the kernel's, including delivery over loopback. Merging an answer with the next offer would save one of them, and add a round to every delivery.
Live reads were a fifth of all CPU time, which extrapolates to 9 cores at 25,000 members.

## Should an answer wait for the decision?

A round's rows cannot be opened without its key. Holding the answer saves a write when the key is the last to arrive, but delays the answer's older rows. Commit 38d67c3 sends answers at once.
The runs alternated, with 300 members, two groups with 5 posts a second, and three sites 40 ms apart. Other jobs kept the load near 110, so the rounds' own times vary more than the effect.

| Medians of three runs, in ms | Held | At once |
| --- | --- | --- |
| Offer to answer | 68, 105, 84 | 77, 32, 58 |
| Answer to display | 8, 10, 9 | 14, 25, 17 |
| Send to read | 948, 1,227, 991 | 1,160, 939, 1,098 |

The wait mostly moves from before the answer to after it, and no difference in delivery showed. Answers are held, for one round interval at most.

## What went wrong

**Every answer was empty at first.** One assignment read a slice element and deleted it, and Go evaluated the call first.

**Sessions got other sessions' shares under overload.** A worker could write its last chunk and then fail, from a timeout or the loss of the next hop. Its caller never read the error frame, so each later call on that connection
got the previous call's response: 19 of the next 20 in a reproduction. Members reject such rows by their signatures, and shares are pseudorandom without the seeds, so it cost only delay and reads through the mix.
An error after any frame of a response now ends the bulk connection. Call numbers in the frames would have kept it open, but needed a new version of the format.

**25,000 members collapsed the network in 9 of 9 runs** on an idle 32-core machine: rounds had no replies, and at most 3,900 onions a second passed. The first guess was a storm of reconnections under CPU overload. The cause was file descriptors.
A primary, a standby and a live connection for each member made 25,700 on each of three replicas, against a limit of 20,000, and a replica that cannot open a file restarts its roles.
Refusing standbys near the limit did not help, because the earlier ones stayed. A replica now evicts standbys, and then live connections, for those that it needs, and stops accepting before the limit.
The largest local workloads have two entry shards.

The first fix reserved 4% of the limit, which was too little. With 2,000 members and a limit of 1,600, one run each:

| Version | Role restarts or failed accepts | Aborted rounds | Checker's violations | Read live |
| --- | --- | --- | --- | --- |
| No eviction | Hundreds | 12 | 3,798 | 75% |
| A reserve of 4% | 44 | 2 | 6 | 95% |
| **A quarter, up to 2,048** | 0 | 0 | 0 | 71% |

## One machine is too small for 25,000 members and the flood

These are three alternating runs of `quarter-burst.toml` on the idle 32-core machine, with two entry shards, 9 s of warm-up, 12 s of load and 3 s to drain. All cores were busy either way, so the entry reduced
the slot rate, and over 1% of the deliveries missed that drain.

| | Without live reads | With them |
| --- | --- | --- |
| Send-to-read p50, s | 5.7, 7.3, 6.1 | 4.4, 3.7, 4.1 |
| Close to decision p50, s | 1.5, 2.1, 1.8 | 1.8, 1.4, 1.8 |
| Onions a second | 41,300, 39,200, 40,200 | 20,000, 16,700, 19,500 |
| Verdicts a second | 716, 1,560, 1,371 | 156, 159, 187 |
| Read live | 0 | 99.5% to 99.9% |
| Segments to shares, mean | | 243, 254, 298 ms |

Live reads keep their rate under overload, and the entry's controller takes their CPU time from the mix, mostly from the flood's extra slots. A front could instead offer every second round while the slot rate is reduced.
That would halve its cost and its capacity, and was not tried.

## Failover times and capacity

In `TestLosingOneNodeDelaysRowsByAtMostTwoSeconds`, with 250 ms rounds, rows are up to 0.1 s late if a worker or a front stops, 0.4 s if a worker is paused, and 0.8 s if a front is. When one mailbox node goes silent,
the next round's segments arrive within 0.8 s (`TestLossOfAnyNodeDelaysSegmentsUnderTwoSeconds`, with two shards and 50 ms rounds). With six shards, that took up to 1.7 s.

By its profile, a saturated core with GFNI would carry about 8,000 sessions as a front, and 24,000 as a worker.
