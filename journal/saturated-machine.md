# The servers on one saturated machine

## Problem

With 25,000 members, the flood and the generator on one 32-core VM, 27 cores were busy, and 97% of indexes missed the next round. Hop 1 used 9.1 cores, and the aim was 6.
It was missed: hop 1 uses 7.4 to 8.9. A round of 200,000 onions took 1.45 to 1.78 s on 16 cores, against a target of 1.4.

## Limits

- **Writes to members** are 3.5 of hop 1's cores: 22 µs each, of which 16 are in the kernel. TCP sends about one pure acknowledgement for each data segment. Reads are 1.1 cores,
  Raft about 1.5, mixing 0.8 and signatures 0.5. The Go scheduler and garbage collection are 0.25 each.
- **The disk.** The nodes write about 125 MB per round to one device, which is busy for 130 ms. Most of that is three copies of the submissions, which arrive within 200 ms.
- **Memory.** On paper, a replica retains 5.5 s of onions, or 450 MB, for resubmissions, and the collector doubles that. The rest of its 2.2 GB was not analyzed.

The system has two states. In one, the decision is 200 ms after the close, and the replies at 340 ms share the next receipts' writes. In the other, the replies are
later than 500 ms, their fan-out competes with the next forward pass, and the decision takes over 300 ms. Builds on 4.5 other cores raised it to 680 ms, at any `nice` level.

## Changes

Variants were switched during one run, and measured for 5 s each. Equal variants gave decisions of 191 and 259 ms, so only large effects show.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Replies wait for an imminent receipt. Hop 1's cores | 8.9, 8.4 | 7.4, 7.8; but about 8.5 in the slow state | Yes |
| An `epoll` instance for each 1,024 sockets. The member's receipt p50 and p99, over runs of mixed variants | 98, 291 ms | 61, 207 ms; 67, 192 ms; 88, 327 ms beside builds | Yes |
| A stripe for each core, which processes its own chunks. Server µs per onion in `hush-bench round`, 16 cores | 151, 155, 159 | 142, 145, 157 | Yes, up to 16 |
| The same without other workers, on 32 shared cores. A hop's Peel task | 25 to 35 ms | 30 to 63 ms | No. The slowest stripe sets the time |
| Late replies wait up to 300 ms for the next index. Decision | 259, 353 ms | 236, 348 ms | No. It would add about 200 ms to reads on real machines |
| 4 or 8 threads in a fan-out, not 24. The entry's mean time to a receipt | 28 to 60 ms | 29 to 61 ms | No |
| Reno in place of BBR, between nodes and to members. Hop 1's cores, and decision | 8.6, 237 ms | 8.5, 264 ms | No |
| `GOMAXPROCS=6` on the entry; batches of 1,024 slots | 8.5 cores | 8.3; 8.8 | No |
| Huge pages for the heap. Seal to commit | 1.45 to 1.78 s | 1.53 to 2.07 s | No |

Two changes were not measured alone: the sort, which took 10 ms per hop, runs on up to 8 cores, and nodes poll for impairments only if the workload has faults.

## Wrong guesses

- *The entry makes receipts slow.* Its own share was 35 of 98 ms. Much of the rest was the single poller at each end, which took 1,024 sockets in a pass and waited for its slowest thread.
- *Huge pages had lost through contention.* A microbenchmark filled 266 MB in 20 ms with them, and 90 ms without, but it reused pages at once. The guest reports
  free huge pages to the host after 2 s, and a hop then spent 8 µs per onion on faulting them in.

## On paper only

- **One worker for all rounds at P = 1** would warm one heap and not three. Consecutive rounds could then no longer overlap on different machines.
- **Faulting pages in while a task waits** helps only a node's first large round.

## Result

Two alternate pairs of `hush-bench round --rounds 4` on 16 cores. The host's noise exceeds the gain.

| | Before | After |
| --- | --- | --- |
| Seal to commit, rounds 1 to 3, on new heaps | 1.40 to 1.89 s | 1.45 to 1.66 s |
| The same, round 4 | 1.36, 1.58 s | 1.32, 1.42 s |
| Server CPU per onion, round 4 | 170, 181 µs (3.01, 3.11 X) | 167, 159 µs (3.23, 2.85 X) |

Rounds 5 to 16 of the run that compared stripe counts, at a round interval of 3 s, took 1.14 to 1.33 s and 2.52 to 2.92 X.

One 15 s run of the full workload, with the generator's changes of the same period, had a send-to-read p99 of 3.2 s (from 4.3) and a receipt p99 of 223 ms (from 447).
