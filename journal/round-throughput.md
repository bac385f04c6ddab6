# Where a round's time goes once the cryptography is fast

## Problem

With the vector kernels, a hop's forward cryptography took 10 µs per onion, but a hop used 50 µs. A round of 200,000 onions took 3.3 s on
32 cores. And 25,000 members saturated the machine.

The machine with IFMA was shared, and quiet for about 15 minutes. The dedicated one had no IFMA. Most comparisons here are therefore one or two
runs, and differences under about 10% mean nothing.

## One connection was the limit

Each hop's stage took as long as its transfer, at about 500 MB/s. A profile showed gRPC's writer goroutine busy for that time: it gathers,
frames, encrypts and writes everything on its connection. The receiver also copied into new memory on one goroutine, and page faults limit
that to 1.2 GB/s here (5.3 GB/s into resident pages).

| Change | Seal to commit | To the last reply | CPU per onion | Conditions |
| --- | --- | --- | --- | --- |
| Neither | 3.3 to 3.5 s | 6.8 to 6.9 s | 366 to 388 µs | 32 busy cores |
| One system call per gRPC flush, not per TLS record | 3.6 to 4.1 s | 7.2 to 7.4 s | 335 to 360 µs | 32 busy cores |
| The same | 3.2 to 3.4 s | 6.1 to 6.7 s | 300 to 327 µs | 16 quiet cores |
| And 4 stripes, each on its own connection | 1.7 to 2.3 s | 2.8 to 4.4 s | 228 to 313 µs | 16 quiet cores |

The first guess, that system calls were the limit, was wrong. Coalescing stays because it allows larger packets on a real network, which was not measured.
A higher P also gives more connections, but on paper its exchange sends most bytes a second time.

## Submissions

These runs had 6,250 members and no IFMA. The generator alone used 10 cores, and hid the effect on send to read.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Spread over 35% of the round, not 12% | 994 refused, receipt p99 147 ms, send to read p50 3.1 s | 213 refused, 101 ms, 3.8 s | At 30%: an earlier client misses more indexes |
| Admission batches every 10 ms, not 5 | Entry 5.2 cores | 5.1 cores, within the noise | Yes, for fewer packets. It adds about 3 ms to a receipt |
| A gRPC buffer size for each power of two | Entry 5.1 cores, 500 MB | 5.2 cores, 436 MB | Yes. The default pool was 17% of the entry's allocation |
| Sessions wait for one verification of a shared document | Generator 10.3 cores | 10.4 cores | Yes. Repeats were 4% of its profile, but only under overload |
| `GOGC=400` | 815 µs per onion | 882 µs, and twice the memory | No. Collection was 3 to 4% of the entry's CPU |
| `GOMAXPROCS=16` | 815 µs | 847 µs | No |

Under overload, pings for late receipts took two thirds of the generator's time in sending. They now back off with the receipt's delay, up to 1 s.
That and a cluster of one shard and P = 1 together raised the saturated rate from 30,500 to 40,300 onions/s. They were not measured separately.

## What failed or remains

- **25,000 members on one machine.** At the measured costs, the servers need about 22 cores and the generator 15.
- **Huge pages** raised the first write to new memory from 1.2 to 6.2 GB/s. Go has no way to request them for its heap. The one run that advised a
  4 GB range and freed it lost a round's replies, on a busy machine, and was not investigated. The system setting `always` is untested.
- **Sending the index with the replies** would save one of the entry's three writes. On paper, it delays the index exactly when load is high, which costs a round.
- **Reusing a round's buffers** is the next step: `memmove`, with its page faults, is 17% of a middle hop, more than X25519.
- **Reports that each open a case** reach 7,600/s with three replicas on 8 cores, and 7,200/s on 24, so the limit is serial. For one mailbox shard, lookup,
  replication, apply and answers run in sequence. Half of apply is skiplist searches in Pebble, but an 8 MB memtable in place of 64 MB gave only 7,900/s.
  [Prefetching](report-intake.md#prefetching) later raised the rate.
