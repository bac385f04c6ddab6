# The cost of a member connection

## Problem

At 500 ms rounds with one slot, the entry was the largest server cost: about 300 µs per onion. The aim was 55 µs for the link, admission and
Raft together. It was missed: hop 1 now uses 142 to 185 µs per onion, of which about 25 are mixing.

Every figure is from a shared VM whose other cores were busy. Equal runs differ by up to 12%. Unless stated, a run has 4,000 members, one
shard and 8 cores, and the figure is the cores of hop 1's three processes.

## Roofline

`perf` showed a flat profile of cache and TLB misses. A connection is touched four times in 500 ms, so each of its objects is cold every time,
and costs about 0.8 µs. A loopback send, which includes the receiver's TCP processing, takes 19 µs in the kernel. Three sends, a receive and
`epoll` are 65 µs, so TCP alone exceeds the aim on this machine.

| Part of hop 1, at 12,500 members on 16 cores | µs per onion |
| --- | --- |
| Kernel: member sockets, with about half of the indexes sharing a write | 54 |
| TLS, protobuf and admission logic for members | 36 |
| Raft: gRPC, TLS, log writes and apply, on three replicas | 31 |
| Scheduler and garbage collection | 21 |
| Tag signatures | 9 |
| Mixing, its transfers and the rest | 34 |

Reading, verifying, replicating and sending receipts all happen in the 30% of a round in which members submit. So receipts slow down well before the mean
CPU is exhausted: p99 was 274 ms in that run, with the machine 78% busy, and 35 to 77 ms with 4,000 members.

## Changes

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| `netpoll`: senders write without blocking, one poller reads. No goroutine, deadline or second read for each frame | 2.26, 2.09, 2.31 | 2.06, 2.02, 2.10 | Yes. This was measured before the next row |
| An idle poller blocks in `epoll_wait`, and does not poll every 4 ms | 45 to 56 millicores for each idle process | Not measured; one wake-up a second | Yes |
| An index waits up to 400 ms after a submission for replies or a receipt | 1.66, 1.83, 1.71; generator 1.58, 1.71, 1.58 | 1.80, 1.59, 1.61; generator 1.68, 1.47, 1.53 | Yes, for fewer packets. The CPU gain is within the noise |
| The leader returns only a proposal's header to its proposer. CPU seconds for 200 commands of 1 MiB | 2.6, 3.4, 2.1 | 2.4, 2.1, 2.3 | Yes. A leader sends a third fewer bytes, which counts on links of 100 MB/s |
| No repeated acknowledgement of a commit index. CPU seconds for 200 commands of 100 bytes | 0.65, 0.61, 0.51 | 0.63, 0.71, 0.61 | No |
| Batches every 20 ms, not 10 | 1.91, 1.53; receipt p50 22, 18 ms | 1.90, 1.63; 31, 29 ms | No |
| Batches of up to 1,024 slots, not 256. Hop 1's µs per onion in `hush-bench round --onions 96000` | 71, 67, 72 | 63, 72, 70 | No |
| `MADV_HUGEPAGE` on every process's heap | 2.03 | 2.05 | No |
| `O_DIRECT`, in a script. CPU µs to overwrite and sync 256 KiB | 321, 326 | 232, 331 | No |

These were not measured alone: one goroutine for all of a round's early submissions (2% of the first profile), maps sized by the previous round
(0.5%), and batches aligned with the round's close, which keeps the poller's delay from making the last batch miss the seal.

## Wrong guesses

- *The runtime's poller can wait for our `epoll` descriptor whenever it is idle.* Each such registration walks all of its sockets, which was 4% of the entry.
- *A fixed margin of 100 ms makes a delayed index harmless.* On loopback, 0.5% of indexes missed the next round with the delay, and 0.8% without. But the
  deadline runs from the entry's read, and on real machines the receipt p99 was 255 ms. The client now counts from its next planned send, and subtracts its
  recent time to a receipt. That gives up part of the saving under load. The tables above precede it.
- *Goroutines and locks were most of the cost.* Removing them gained 7%. The misses moved to the next function that touched the same memory.

## On paper only

| Option | Judgment |
| --- | --- |
| Send the receipt with the index | Saves a write, but a receipt would take 300 ms |
| Hold replies for the next receipt | Saves a write, but adds up to a round to every read. The entry cannot know which replies matter |
| Our own TLS record layer, in one object for each connection | About 8 µs per onion. Not worth leaving `crypto/tls` |
| `io_uring` | Over 90% of a send is TCP, not the system call |
| UDP or QUIC | One socket, and no cold kernel state for each member. It is the only route to 55 µs, and a new protocol that Tor does not carry |
