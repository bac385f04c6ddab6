# Where the time of the alert goes

## Problem

Histograms of single nodes showed neither which machine a phase waits for, nor whether it computes or waits. [`hush-bench phases`](../docs/benchmarking.md#where-the-time-goes) now joins every node's steps by round.
[The alert's entry](alert.md) has the table for many machines.

## One machine, at 15% of the alert

This is `workloads/full-alert.toml` with 15,000 phones, 1,200 deliveries/s, photos and 300 reports/s, on emulated links of 90 ms and 0.5% loss. All 21 nodes and the generator ran on an otherwise idle 32-core AMD EPYC VM without AVX-512 IFMA, at commit ed957ef6.
Times are ms after the round's close, in the median of 200 rounds. The median round had 5,248 writes and 3,956 reads. No answer was wrong.

| Write round | Half | 90% | Last | Last, p99 | Compute | Transfer | Raft and disk | Wait for input | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seal, 3 machines | 22 | 23 | 23 | 224 | 0 | 0 | | 34 | A follower applies the seal later. In slow rounds it waits 200 ms for missing members |
| Hop 1, 3 machines and a shuffle | 39 | 42 | 46 | 250 | 18 | 4 | 0 | 3 | Computation, on one replica in 57% |
| Hops 2 to 5, one machine each | | | 73, 104, 135, 169 | 368 | 25 to 28 each | 0 | 2 to 3 each | 0 to 1 | |
| Staging | | | 181 | 390 | 1 | 2 | 9 | 1 | |
| Decision and indexes, 3 machines | 199 | 201 | 201 | 409 | 0 | 7 | | 12 | Writes to members, on no particular replica |
| Results and the exit's replies | | | 204 | 409 | 7 | 1 | 4 | 11 | |
| Replies at hops 4 to 1 | | | 247, 260, 268, 276 | 486 | 3 to 4 each | 2 to 7 each | 2 to 3 each | 23 at hop 4, and then 1 | The exit holds replies behind a forward pass |
| Answers, 3 machines | 281 | 285 | 285 | 479 | 0 | 7 | | 2 | No particular replica |

| Read round | Half | 90% | Last | Last, p99 | Compute | Transfer | Raft and disk | Wait for input; for writes | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seal, 3 machines | 23 | 26 | 26 | 226 | 0 | 0 | | 35; 0 | It follows the write round's |
| Hop 1, 3 machines and a shuffle | 72 | 114 | 118 | 319 | 15 | 1 | 3 | 39; 46 | It yields to the write round |
| Hops 2 to 5 | | | 157, 184, 214, 251 | 449 | 18 to 23 each | 0 | 2 to 3 each | 1; 4 to 13 each | |
| Pages and the exit's replies | | | 267 | 465 | 12 | 3 | 3 | 1; 0 | |
| Replies at hops 4 to 1 | | | 314, 333, 346, 358 | 584 | 7 to 8 each | 3 each | 3 each | 25 at hop 4, and then 2; 0 | |
| Answers, 3 machines | 378 | 384 | 384 | 698 | 0 | 17 | | 6; 0 | No particular replica |

The servers used 8.5 cores, and the generator 5.8. Their threads waited for a core for about as long as they ran. A log write took 0.8 ms.

| Request | Median | Slowest 1% | Limit of the median |
| --- | --- | --- | --- |
| Phone to phone, 49,518 deliveries | 2.34 s | 21.5 s | 1.27 s |
| Open to current, 9,376 opens | 1.97 s | 4.7 s | [0.8 s](newest-first.md#what-is-missed-and-why) |
| A phone's verdict | 4.0 s | 6.0 s | |

## The limit

An onion costs a hop 26 µs on these cores ([the roofline](../docs/performance.md#roofline)), and a KiB on a link 1.9 µs. Each hop could use all 32 cores.

| Pass | Counted as | Limit | Measured |
| --- | --- | --- | --- |
| Close to index | A seal of 20 ms; 5 hops of 5,248 × 28 µs / 32; 7 commits of 1 ms | 50 ms | 201 ms |
| Close to pages | The same 20 ms and the write round's 23; 5 hops of 3,956 × 24 µs / 32; 5 returns of 3,956 × 7.5 µs / 32; 10 commits | 73 ms | 384 ms |
| Phone to phone | Two waits of 0.5 s for a slot; four links of 45 ms; the write pass, and a read in a write slot or a page | 1.3 s | 2.34 s |

So the passes take 4 to 5 times their limit, and a message 1.8 times. The rest of a message's excess is the send lead, which spreads admissions and allows for jitter: about 0.14 s beyond the link, twice.

## What to speed up

- **The tail is not in the servers.** Their slowest 1% of rounds is 0.2 s late, and the slowest 1% of messages 19 s. Those wait at a phone for its own slots, so we [changed how it uses them](phone-read-capacity.md).
- **A hop computes for 25 ms, where 32 cores need 4.6.** The round has only 41 chunks, each core is half of a physical one, and the read class and the generator compute at the same time. That was not separated. Halving it would gain 5% of a message's time.
- **Waits for Raft and the disk** are a tenth of a pass.
