# The servers' cost with traffic classes

## Problem

The read class made a member on `normal` cost 30% more than in the third release. The targets were half of that release's cost on `normal`, and a fifth of it on `low`. [Both are missed](../docs/performance.md#server-cost).

## Where the time went

These are millicores of all 24 nodes before the changes, from Go's profiler on a busy Xeon VM with AVX-512 IFMA. It misses 0.4 to 0.7 cores that the kernel counts.

| Work | Idle | 6,000 on `low`, a frame in 1.5 s | 4,000 on `normal` |
| --- | --- | --- | --- |
| Curves, hashes, AES and products | 30 | 714 | 1,627 |
| TLS, sockets and copies | 125 | 660 | 1,296 |
| Scheduler | 243 | 406 | 453 |
| Allocation, collection and stacks | 162 | 516 | 579 |
| gRPC, protobuf, Raft and syncs | 233 | 400 | 427 |
| The rest | 240 | 487 | 701 |

With `low`, the nodes allocated 660 MB a second, and made 1,627 bulk calls, 2,380 Raft messages at the entry, 560 health probes and 227 gossip calls.

## Changes

Three builds ran at the same time, each with 6,000 members on `low`, so that they shared the machine's noise. Its load average was 55 to 155. A cell has the server cores without and with the change.

| Change | Runs | Gain |
| --- | --- | --- |
| Write buffers of a fixed size, and no copy of a large part (7c5feed1) | 2.88, 2.78; 2.79, 2.66 | 4% |
| Socket calls that the scheduler does not see (3843f556) | 2.78, 2.70; 2.66, 2.63 | 2% |
| As many stripes as a part usually needs (37b82cdc) | 3.05, 2.77; 2.84, 2.61 | 9% |
| 64 MB more garbage between collections (b50de1bb) | 2.77, 2.67; 2.61, 2.50 | 4%, for about 60 MB at each node |
| Fewer admission batches (3345671d) | 2.84, 2.61 | 8%. A receipt's p50 on `normal` rose from 15 to 21 ms, with all changes |
| Gossip in turns, and reused gRPC goroutines (78516887) | 2.61, 2.61; idle 1.21, 1.16 | None under load, and 4% of the idle cost |
| GMAC instead of SHA-256 in the bindings of pages (f35d1525) | 2.7 and 2.0 µs for a page at one hop, in `BenchmarkHopOfEachClass` | Under 1%, so it was reverted |

The batches and the gossip were run once more at a load of 280, where the networks were starved: 1.93, 1.91 and 2.07 cores. In one run, all changes together lowered the idle cost from 1.48 to 1.16 cores.
They mostly remove costs that do not grow with the members. So on machine B, the excess over the third release fell from about 33% to 14% at 4,000 members, and is still 33% at 8,000.

## Why the targets are missed

**A member on `normal` costs 20 X25519 operations a second, and one on `low` 7.5.** Each took 7.4 µs with IFMA on the loaded Xeon, and 27 µs with the AVX2 kernels, which machine B uses.
There they make 0.54 ms on `normal`, of a target of 0.62, and 0.20 ms on `low`, of a target of 0.25. With those kernels, cryptography and products are 65% of all samples. No plumbing can close that gap; only fewer onions can.

| Option, on paper | Saves | Why not |
| --- | --- | --- |
| One read slot a second on `normal` | About 15% of the CPU time, and 12 MB an hour | A photo takes 50 s instead of 25 |
| Three live rows instead of four | About 5%, and 8 MB an hour | Busy meetings need the rows |
| Pages that wait for the next receipt | 6% of the entry's time | Every read through the mix takes up to 0.3 s longer |
| One key exchange for a member's write and read | Nearly half of the X25519 operations | Each hop would link the two, and the exit their addresses |
| No replication of the write class's onions | The entry's Raft messages | A receipt would promise nothing |
| Pooled buffers for retained replies | About 3% | A slow fetch could send another round's bytes |

`quarter-burst.toml` has 112,000 onions a second, or 15 cores of X25519 on machine B's servers, and more in the generator. So it saturates that machine.
Under an allowance, a computer now omits a round's read slot with its write slot. That change was not timed alone.

A later comparison, at commit a7f25fea, had 19 to 28% more cores than the third release with 8,000 members on `normal`. `low` took 2.3 to 2.4 times its target.

## Recovery from overload

Three runs of each bottleneck alternated with three of 696bf91d, which precedes the change to how reads yield. Those had goodputs of 92 and 106% for the hops, with one run unfinished after 250 s, and 153, 49 and 85% for the entry.
Their p50 took 21 rounds or more to recover. So the two commits cannot be told apart: the ramp's peak varied by a fifth for the same members.

- **With slow hops,** the rounds had their usual size within 1 s of the overload's end. The p50 then varied between 0.6 and 1.1 s, against a limit of about 0.85. A round has only 25 messages, and ten in a row must pass, so this miss is partly noise.
- **With a slow entry,** the p50 stayed at 1.7 to 1.9 s in the runs with 1,277 or more members, and the replies took about 1 s. The benchmark's load is half of the peak in write onions. But a member's reads and live queries cost more than its writes, so that core presumably has no spare time.
  Live queries that were shed then become reads through the mix, and are made up for at twice the rate. That was not traced, and the controllers are unchanged.

## Wrong guesses

- *`perf` can profile an idle node.* Its samples for each thread covered a tenth of the CPU time, and favored the busiest threads.
- *The violations of the overload runs were lost writes.* [The checker was wrong](bugs/partial-receipt-in-checker.md).

## WebSockets

`go test ./internal/net/wstunnel -run '^$' -bench Phones -benchtime 1x` has 3,000 phones, which each exchange 1.4 and 4.2 kB every 1.5 s. It omits the inner TLS.

| Transport | Server CPU for a frame | Memory for a connection |
| --- | --- | --- |
| TCP | 25 to 32 µs | 3 kB |
| A WebSocket above which `netpoll` ran goroutines | 156, 173 µs | 47 kB |
| **A WebSocket on the poller's socket** | 35 µs | 10 kB |

A poller interrupts a read in the middle of a frame. coder/websocket closes the connection after any read error, so the tunnel now uses the header parser and handshake of gobwas/ws, and replays a partial header.

## A second attempt

It won back about 3% on `normal`, and only without AVX-512. These are millicores from `perf` before it, with the kernel's time, on a shared Xeon VM with IFMA. Each sample counts for the first row that is on its stack.

| Work | Idle | 4,000 on `normal` | Bound |
| --- | --- | --- | --- |
| X25519; products; other cryptography | 27 | 620; 143; 519 | [The roofline](../docs/performance.md#roofline) has 640 for all three, on faster cores |
| Scheduler and wake-ups | 593 | 740 | 0 |
| Allocation, collection, stacks and page faults | 185 | 466 | 0 |
| Members' packets, TLS and frames | 3 | 557 | 670, on machine A |
| TLS and sockets between servers | 217 | 722 | About 890 |
| Other copies | 13 | 174 | 0 |
| gRPC and Raft | 394 | 426 | Not computed |
| The rest | 140 | 315 | |

So the bytes and packets are at their bounds, and most of the scheduler's and gRPC's time does not grow with the members. With the AVX2 kernels, X25519 was 24% of the samples, and the products 7.5%.

| Change | Its own gain | Kept |
| --- | --- | --- |
| [Products of full batches with AVX2](pir-kernel.md#full-batches-with-avx2) (c7564b05) | In three alternate runs on machine B with 8,000 members, 15.2, 15.3 and 14.3 cores became 15.1, 14.0 and 13.9. The host's speed varied by more than that. Hop 2's time over the exit's, which has no products, fell from 1.52 to 1.42 in the median. That is about 0.45 cores at hops 2 to 4 | Yes |
| A write buffer grows to its full size in one step (48694630) | With 2,500 members, those buffers' allocations fell from 57 to 17 MB a second, of about 420. Too small to time | Yes |
| The members' poller first asks `epoll` without the scheduler's knowledge | The runtime's monitor thread took 1,271 and 1,214 of the entry's 23,000 samples, in concurrent runs. The poller is idle often enough to wake it anyway | No |
| Profile-guided optimization | 60,009 and 60,362 samples in concurrent runs, with equal counts for X25519. A build takes 5 more CPU-minutes | No |
| No health probes for the streams on which no round waits | 590 and 510 probes a second, or about 0.4% of the CPU time. Most probes are of fetches that wait, and set the time to detect a failure | No |
| `GOMAXPROCS=2` in place of 32 | 1.57 against 1.84 cores with 300 members, in concurrent runs. It matters only where many nodes share a machine | No |

On paper, a probe outside gRPC would save 2%, but would no longer test the connection that calls use. Fewer operations in the AVX2 ladder would save 1%.

Commit 8b01598b then alternated with the third release on machine B, but its host withheld 6 to 44% of the CPU time. Two runs of each refused 20 to 39% of the submissions, so the comparison says little.
The other two took 15.5 and 12.8 cores. All three of each took 14.1 to 15.5 against 11.0 to 12.8, and `low` took 6.6 to 7.0. No run had a violation. It was not repeated.

**What stands in the way.** On machine B the bound for 8,000 members is 8.3 cores, of which X25519 is over two fifths, and the idle network takes 1.8. The quietest run took 13.9, which is 1.4 times their sum. The third release took 12.4 with half the onions.
