# The data path between hops

## Problem

A middle hop used 30 µs per onion, of which cryptography was 11. `perf` attributed 8 µs to gRPC, TLS and their copies, and about 3 µs to the
Go scheduler. On real machines, workers used 0.3 cores, and a round was 18 transfers in series, of about 45 ms each.

The machine was virtual and shared, and the same X25519 kernel took 4.7 µs per onion in these runs. Except in the last section, each figure is from one run
of four rounds: 64,000 onions on 8 cores, under `perf`.

## Each change

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Plain TLS connections for fetches, with a queue to a pool of workers | Middle hop 31 to 32 µs | 31 to 37 µs | Yes: a fetch is one write each way, and the next row needs it |
| Replies wrapped as they are sent; stripes process their own chunks; reused scratch buffers; bucket sort | 29 to 33 µs | 23 to 25 µs | Yes. They were not measured apart, and about 1 µs is from faster signatures |
| Bucket sort alone, 200,000 keys | 45 ms | 10 ms | Yes |
| Smaller per-onion tables, filled on all cores (200,000 onions, 16 cores) | About 150 ms between two hops, on a new heap | About 30 ms, on a used heap | Yes. The heaps differ, so this overstates the gain |
| Periodic tasks on shared ticks (an idle network on 2 cores, two runs) | 0.92 to 0.96 cores | 0.76 to 0.80 | Yes |
| `MADV_HUGEPAGE` on 4 MB slabs | Seal to commit 1.0 to 1.5 s | 1.0 to 1.8 s | No |
| `MADV_POPULATE_WRITE` on each chunk (microbenchmark, 8 threads) | 2.2 to 2.6 µs per onion | 3.4 to 4.2 µs | No |

These are for real networks. Their separate gains were not measured.

- **Slices.** 4 MB took 31 to 85 ms from one peer and 15 to 18 ms from five, and a hop waits for its slowest pair. So each partition now goes to up to 8 peers.
- **Announced digests** let a binding commit during the transfer. Larger slices omit them, because the source's extra pass costs about 1 µs per onion.
- **Bindings go to the leader,** which saves a round trip, and are found by binary search. With 300 lanes, each used to scan about 27,000 others.
- **Retries** wait for a probe that all calls share, and for a quarter of the call's age. Doubling the delay would have lengthened an election by up to 100%.

A later run on real machines, with these, twice the partitions and other changes, took 420 ms to the decision and 720 ms to the replies at 20,000 members, against 804 and 1,553 ms.
A transfer of the same size still took 30 to 45 ms, so slices gained much less than the figures above suggested.

## Wrong guesses

- *gRPC's copies are the cost.* Removing them changed nothing. The time was in the first write to each new page, wherever that happened. Only storing less helped.
- *Huge pages fix page faults.* Zeroing them took a quarter of a hop's time, probably because the host takes back a guest's free huge pages.
- *Eight stripes are free for a small part.* Their handshakes raised false suspicions under the race detector. A stripe is now dialed only once it has data.

## Rejected on paper

- **Exchanging before the binding.** The neighbors could ask for a bound round under a false plan with 1,024 partitions, and one onion. The exchange's traffic would show
  10 bits of its sort key, and so its place in the true output.
- **Streaming the exchange in several steps** after an early binding. Each step's sizes are visible, and at P = 48 a whole part has about 48 onions, near the limit of 32.
- **Reusing a hop's output buffers for its replies.** A worker that fails in the reply pass would then make every earlier hop mix the round again.
- **One worker for every round,** whose heap stays resident. At P = 1 it would hold all live rounds, and exceed 3 GB.

## Result

Three alternate runs of `hush-bench round --rounds 4` on 16 cores, with the other 16 busy. The builds differ only in `mix`, `dataflow` and `transport`.
Rounds rotate over three workers, so the first three each grow a new heap.

| | Before | After |
| --- | --- | --- |
| Seal to commit, rounds 1 to 3 | 1.68 to 2.23 s | 1.48 to 1.73 s |
| The same, round 4 | 1.70 to 1.92 s | 1.29 to 1.45 s |
| Seal to the last reply | 2.50 to 3.61 s | 1.74 to 2.61 s |
| Server CPU per onion, rounds 1 to 3 | 200 to 280 µs, 3.2 to 4.4 X | 174 to 223 µs, 3.1 to 3.9 X |
| The same, round 4 | 209 to 223 µs, 3.1 to 3.7 X | 158 to 175 µs, 2.9 X |
| Hop 2 in round 4 | 29 to 36 µs, up to 1.5 GB | 21 to 25 µs, up to 1.0 GB |

On a used heap, cryptography is now 70% of the forward CPU of hops 2 to 5. In steady rounds on one busy machine, a hop gets about 2 of 8 cores while members submit,
so the kernel's scheduling, and no wait in the code, sets its 44 ms for 6,200 onions.
