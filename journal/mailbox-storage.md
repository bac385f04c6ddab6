# How a mailbox shard stores records

## Problem

A shard takes up to 16,000 records of about 1.6 KB per round, at random addresses, and keeps them for 30 days. They
must be durable before the decision and invisible until it. The exit binds the results, so every replica must give the
same bytes for a round even after later rounds and erasures.

## Options

| Option | Verdict |
| --- | --- |
| Records keyed by address | On paper: every LSM level rewrites the record bytes, and a commit copies them from a staging area |
| Link at staging, undo at abort | On paper: saves a Raft commit before the results, but puts the linking before the index, which a reader waits for |
| A key space per time period, dropped whole | On paper: free expiry, but every lookup probes every period |
| Records keyed by (round, address, write ID), plus small links keyed by address | Chosen |

The chosen key makes staging idempotent, gives the canonical order, and makes abort and expiry range deletions. An
expired key names the mailbox to trim. Links carry their round, so a binary search gives a mailbox as of any round.
Expiry is a filter on that view; erasure trails it and can change no result.

## Measurements

`BenchmarkStorage`, one run each, on a machine at load average 40 to 150. Read cost is process CPU time per uniformly
random read. The pairs are 400,000 and 4,000,000 records.

| Variant | Write amplification | Read, µs |
| --- | --- | --- |
| Values in the sstables | 1.57, 1.76 | 36, 171 |
| Value separation | 1.51, 1.70 | 41, 131 |
| and 32 MiB target files | 1.60, 1.85 | 38, 90 |
| and no bloom filter lookups in the last level (chosen) | 1.60, 1.91 | 35, 82 |

## Wrong guesses

- I expected value separation to cut write amplification. It barely does: round-ordered keys already avoid the
  rewrites. It stays because expiry and export scan keys without reading values.
- I first enabled the last level's bloom filters, since most writes go to new addresses. Reads did not gain, and on
  paper the filters (about 400 MB per 100 million records) outgrow the block cache. Writes to new mailboxes may pay for
  it: 20 against 15 µs of wall time at 4,000,000 records, in a noisy run.
- One lookup iterator per table, instead of one for all, gave 43 to 53 against 49 to 64 µs of wall time in three
  alternating runs. That is within the noise.

## Ten times the records

The goal is a read latency and a restart time within 2x, and constant memory. Single runs gave 37 and 80 µs per read,
and 0.34 and 0.82 s to open. `BenchmarkStorage` now fills both databases first, alternates three runs, and omits fsync,
whose latency on the shared disk hid everything else. The machine was still shared, at load average 30 and more.

| Variant | Read at 400,000, µs | Read at 4,000,000, µs | Heap, MiB |
| --- | --- | --- | --- |
| Defaults (kept) | 37, 39, 34 | 106, 87, 86 | 284, 306 |
| No read-triggered compactions | 37, 32, 31 | 71, 74, 79 | 283, 303 |
| and a 26 MiB block cache | 39, 38, 40 | 71, 75, 71 | 32, 32 |
| Values in the sstables, no read-triggered compactions, one run | 69 | 117 | 436, 322 |

- **Reads miss the goal: 2.2 to 2.8 times.** In the first large run, 49% of the CPU time loaded blocks, and 15% was
  compaction on the same core. The second row ran on the files that the first had compacted, so it proves no gain.
- A small cache and inline values both meet the ratio (1.8 to 1.9, and 1.7), but by slowing the small database. The small
  cache costs the large database nothing: its reads already miss the cache for nearly every data block.
- On paper, a link that held its record's file offset would save one of the three blocks of a read. That needs our own
  record files and snapshots, for about 25 µs in a round of 1 s.
- **Opening takes 3 against 9 to 12 ms,** about 22 µs per file, which also misses the ratio. `pebble.Open` used to start a
  compaction and wait for it, and [no longer does](pebble-corruption.md). The earlier figures include that wait and
  fsync; I did not separate the two.
- **Memory follows the cache size:** with the small cache both databases use 32 MiB.

Not measured: files larger than the page cache, more than Pebble's 1,000 open files (about 12 million records), reads
that favor recent records, and the restart of a whole process.

## Checking the tests

`TestSimulation` passed on its first run, so I planted seven bugs. Six failed within two seeds: later rounds visible, no
deduplication, staging before the import ends, imported reports behind the intake cursor, early erasure, and staging
after the decision. The seventh, answers dropped on abort, stops progress and shows as a test timeout.
That test is now part of the [round simulation](round-simulation.md).
