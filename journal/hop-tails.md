# Which part of a hop's time is ours

## Problem

In the full-size alert, a worker of 2 cores took 31 ms to peel 3,840 writes, and 35 to 50 ms to receive its replies. The last task of a stage ended 20 to 60 ms after the median one.
Each peel also waited 5 to 8 ms for its binding, although the slices announce their digests so that the binding commits during the peel.

We read Go's execution traces of two workers. One ran on one machine with `GOMAXPROCS=2`, in `hush-bench round --onions 30720 --partitions 8` with 8 dedicated workers a hop. The other was a worker of hop 3 at the alert's peak.

## Changes

| Change | Cause | Its own gain |
| --- | --- | --- |
| Slices take turns by chunk, and a late slice uses both cores (6ea07f2e) | A goroutine whose bytes have arrived never blocks. Each peeled its whole slice before the next read its manifest, and the binding needs all eight. Probes waited as long | The binding left after 7 ms of the peel, and before after 31 of 34. At full size, in 68 windows with random settings, the exit ended **37 ± 15 ms** sooner |
| A binding goes to the leader in any site (4171d36b) | The preference for a worker's own site overrode the choice of the leader. With three sites, two workers in three asked a follower, which answers only after its own sync | One round trip: 41 to 31 ms for each binding with emulated round trips of 10 ms, and 91 to 69 with 20 ms, in one pair of runs each on a loaded machine. Not timed alone at full size, where a round trip is 2 to 3 ms |
| An announced slice is generated once (2c48b249) | Its source gathered or encrypted it for the digest, and again to send it | About 3% of a worker's CPU time, or 1 ms at each hop. That is from the profile, and is too small to time |

The first needs only `runtime.Gosched` before each chunk. The runtime still polls the network only every 10 ms while both cores are busy, which is within a peel.

## What is not the cause

| Guess | Measurement |
| --- | --- |
| Page faults and the scavenger | Once its heap has grown, a worker takes 2 to 850 faults a second. They were 0.3% of the samples in the rounds above |
| Collections | A worker had one cycle in 5 to 10 s, with a concurrent mark of 18 to 24 ms and pauses under 1 ms. An entry replica's mark took 66 ms |
| Flow control, or slow start | No write of the alert's worker blocked. A slice mostly arrived within 3 to 20 ms of its first byte. But the first bytes of a task's eight slices were up to 30 ms apart, because their sources end at different times |
| X25519 | It is 13% of that worker's CPU time |

## What stands in the way

**A hop is bound by the two cores of its slowest worker, and moving bytes takes more of them than the peel.** The forward pass crosses a worker's link four times: the slices in, the exchange out and in, and the slices out.
Each is 4 MB, which costs Hush about 4.5 ms of a core, and the test machines' tunnel about 20, if 400 MB/s occupy both cores. With the peel and the digests, that is 70 to 80 ms for the writes alone, by computation, of the 122 measured.
Reads add about 18 ms, and uploads 21, when they are at the same hop. A host that stalls one of 15 workers adds the rest.

| Share of Hush's 0.31 cores on that worker | |
| --- | --- |
| TLS's AES-GCM; system calls; copies | 14%; 12%; 12% |
| X25519; signatures | 13%; 4% |
| SHA-256, mostly for the digests | 9% |

A mailbox shard's staging took 21 to 27 ms in its leader's trace. By computation, 13 of them are 2 MB to each of two followers. Its own syncs took 2 to 5 ms each, and the application 3.

## Rejected on paper

| Option | Gain | Why not |
| --- | --- | --- |
| The exit signs only writes, which `commitment_batch = 1` would allow | 7 ms, twice | Its time would count the writes. An entry that isolates a member could look for that, and dummy hints would not hide it |
| Replies are exchanged before their binding, and only their last bytes wait | About 11 ms at each of four hops | A fetch merges the chunks of several attempts, so it could release replies that were never bound |
| The receiver hashes slices ahead of the peel, in place of their announcement | 2 ms a hop | The commit would follow the last byte of a late slice, instead of its first |
| The leader sends a round's writes to one follower first | 6 ms, twice | A second mode of replication |
| Our own TLS records, with the VAES kernels and no copies | A tenth of a worker's CPU time | [As before](member-cost.md#on-paper-only) |
