# What a member costs in each round

## Problem

25,000 members with live reads and the flood make 62,000 onions a second. On 27 usable cores, that allows 435 µs for each, in servers and generator together.
The servers alone should take 2.5 X without live reads. Receipts had also become slower, and on real machines each packet costs 25 to 50 µs in tunnels.

Unless stated, runs are `quarter-burst.toml` scaled to the member count, with one entry shard, on 12 cores of [machine A](../docs/performance.md). Other jobs kept its other 20 cores busy,
and equal runs differ by up to 25%. So comparisons use `perf` samples as a percentage of those in the cryptographic kernels, whose work is constant. Those are called *points* below.

## The budget

These are µs per onion, from one profile each. No function has over 5%.

| Work | Servers, 8,000 members | Generator | Servers, 9,400 members with `low_data` | Least for those servers |
| --- | --- | --- | --- | --- |
| Curves, hashes and AES | 52 | 37 | 44 | 37, [on paper](../docs/performance.md#roofline) |
| PIR products | 18 | | | |
| The kernel, for members' packets | 38 | 30 | 27 | 20: a read and two writes for four in five onions |
| TLS and protobuf, for members | 23 | 28 | 14 | 4, for AES-GCM alone |
| TLS and the kernel, between servers | 42 | | 24 | 23, on paper |
| Allocation, collection and page faults | 26 | 13 | 19 | 0 |
| Scheduler and wake-ups | 34 | 6 | 25 | 0 |
| Raft, gRPC, disks, copies and the client's logic | 71 | 58 | 49 | Not computed |
| **Total** | **305** | **171** | **202** | **84, or 1.9 X** |

With 800 members the servers use 2.7 cores, so about 2 cores do not depend on the load: heartbeats, probes and each round's calls in 21 processes. They are a third of the first column.
A loopback send takes 10 to 12 µs, most of it cache misses on two cold sockets.

## Changes

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| A live member's indexes and replies wait for its next receipt, and receipts wait for nothing. Data packets for each member and round, of all links, at 5,500 members | 7.0, 7.1 | 5.7 to 5.9 | Yes |
| The same, in points of kernel sends at 6,500 members. The new build has the next rows too | 99, 86, 78 | 73, 65, 65 | |
| The member acknowledges an answer at once, so that Linux lets the next query carry the offer's acknowledgement. Bare acknowledgements of a live connection in a round | 2 | 1 | Yes |
| Replies that are over two rounds late wait too. Their writes under overload, in µs per onion | 19 | Not measured alone | Yes |
| A front gathers queries for an eighth of the time over which they have arrived. Its products under overload, in µs per onion | 14, against a worker's 4.5 | Not measured alone | Yes |
| Admission batches every 20 ms, at 900 members for each replica. Hop 1's samples over the other servers' | 0.90, 0.87, 0.85; receipt p50 15 to 17 ms | 0.83, 0.79, 0.76; 22 to 25 ms | Only while commits take over 30 ms |
| A timer slack of 0.5 ms; `SCHED_BATCH`. Points without page faults, one run each | 555 | 555; 530 | No: within the noise |
| `GOMAXPROCS=4`, one run | Receipt p50 25 ms | 85 ms | No |

The first change costs a live member's `delivered` state about 0.1 s in the median, and a read through the mix up to 1 s. An index that misses one receipt still precedes the next round's key,
which is when a live read needs it. A member has five data packets in a round, and two or three acknowledgements of data that gets no response within Linux's 40 ms.

## Result

Commit 29e50c0 alternated with 0614d60 at 6,500 members, and with 406b21c at 9,400, which is 25,000 in proportion to the cores. The new commits have other changes too.

| Members | Measure | Before | After |
| --- | --- | --- | --- |
| 6,500 | Send to read p50; p99, s | 1.98, 0.79, 0.65; 4.09, 2.53, 2.37 | 1.60, 0.63, 0.64; 3.97, 2.34, 2.32 |
| | Receipt p99, ms | 828, 182, 65 | 1,012, 59, 74 |
| | Points of hop 1; in total | 222, 188, 169; 569, 541, 498 | 172, 159, 163; 524, 501, 513 |
| | Packets for each member and round, on all links | 14.1, 12.3, 11.8 | 11.0, 9.3, 9.3 |
| 9,400 | Send to read p50; p99, s | 1.03, 4.54, 4.70; 2.67, 9.84, 11.5 | 2.74, 1.13, unfinished; 8.64, 2.79, unfinished |

One run of 0614d60 with 8,000 members had a p50 of 0.72 s and a p99 of 2.01 s. With `low_data`, no groups and 9,400 members, the servers took 242, 222 and 214 µs, or 4.8 to 5.1 X.
The busiest recipients then need a drain of over 12 s: those three runs had 7 unread messages each, and one with 60 s had none.

**Both targets are missed here.** 2.5 X is about 115 µs, which leaves 30 above the least cost for memory, scheduling, Raft and disks. Those now take 93.
The latency target holds up to about 670 members for each core, and needs 780. On paper 32 cores are near that, because the fixed cost counts less: 62,000 onions at 380 µs, and 3 to 4 cores, make 27.
That was not measured. Machine B, whose host withheld up to half of its CPU time, saturated with either commit, at 25,000 members and at 12,500.

**A saturated generator can stay down.** In the unfinished run, and with both commits at 12,000 members, a slice's submissions stopped for over 10 s, and the checker failed the run.
Receipts took up to 14 s, so its members reconnected, and a quarter of the machine's CPU time went to handshakes. Presumably those starve the slice's pollers, which causes more timeouts. This is not fixed.

## Measuring `netpoll` and the heap tuning again

Three alternate runs each, at 5,500 members.

| Mechanism | Measure | With it | The plain alternative | Kept |
| --- | --- | --- | --- | --- |
| Pollers, against a goroutine for each connection | Samples of hop 1 and the generator, over those of the other servers | 1.98, 1.93, 1.87 | 2.26, 2.17, 2.24 | Yes, although a receipt's p50 is about 5 ms longer |
| Huge pages | Points of hop 1; of the generator | 162, 166, 174; 171, 173, 180 | 173, 180, 199; 185, 189, 198 | Yes |
| A heap goal of twice the recent peak, and a collection after large rounds | Points in total | 498, 513, 544 | 514, 508, 535 | **No** |
| The same, in `hush-bench round` | Server µs per onion, with 32,000 onions | 205, 196, 184 | 214, 197, 205 | |
| | With 96,000 | 189, 168, 149 | 183, 153, 143 | |
| | Peak MB of hop 1, with 96,000 | 783, 745, 777 | 1,027, 1,042, 1,249 | |
| `GOGC=300` for nodes | Points in total; peak MB of hop 1 | 523, 522, 525; 1,243 to 1,300 | 514, 508, 535; 633 to 679 | No |

The [peak rule](resident-heap.md) saved memory only in isolated large rounds. Without it, 200,000 onions take 1.8 GB at hop 1, within the target of 3 GB.

**The plain alternative found a bug.** Its first runs delivered no live row. A live connection took one timestamp for each call of its reader, and opened rows when the call returned.
With blocking reads, which macOS and Windows use, it never returned. A reader now gets the same contract on every system.

## Wrong guesses

- *Live reads made receipts slow only by taking CPU time.* A receipt also waited up to 200 ms for late replies, by design. Without that wait, its p99 still follows the load.
- *Late replies should not wait, or the member would find its round overdue.* That gave an overloaded entry its second write back. The member now judges the round at the receipt.
- *Raft's messages are most of an entry replica's packets.* At 1,100 members each, they are about 0.7 for each member and round, against 3.

## On paper only

| Option | Judgment |
| --- | --- |
| One connection for submissions and live reads | Two packets fewer, about a tenth of all CPU time. But every entry replica would follow every bucket |
| Our own TLS records between servers, on the VAES kernels | About 5%. Not worth leaving `crypto/tls`, and this kernel has no TLS offload |
| An answer's rows outside protobuf, without a copy | 1% |
