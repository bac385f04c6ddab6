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
| Records keyed by (round, address, write ID), plus small links keyed by address | Chosen first |
| Pages of records keyed by round, plus one key per mailbox | [Chosen later](#pages-and-one-key-per-mailbox) |

A key that begins with the round makes staging idempotent, gives the canonical order, and makes abort and expiry range deletions. An
expired record names the mailbox to trim. Links carry their round, so a binary search gives a mailbox as of any round.
Expiry is a filter on that view; erasure trails it and can change no result.

## Measurements of the first layout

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

## Ten times the records in the first layout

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

## Pages and one key per mailbox

With 500 ms rounds, the goals were 25 ms to stage, 25 ms from the decision to the results, and 1.5 cores for three
replicas. `BenchmarkBurst` gave the first layout (commit 3b36e2e, records of 1 KB) 46 ms, 129 ms and 3.6 cores: 22% of
the CPU went to lookups and 19% to flushes and compactions. Both scale with the number of keys, and a record had four.

Each row adds to the one above. They are single runs of 40 to 60 rounds on 8 cores of a busy machine, and differences
under about 15% are noise. The last two rows also have a faster transport between the exit and the shard.

| Change | Cores | Stage, ms | Decision to results, ms |
| --- | --- | --- | --- |
| Pages of 8 records; the last 8 links inside the mailbox's key; acknowledgements signed in batches | 2.40 | 37 | 68 |
| Commands under Pebble's 1 MiB limit for reusing a batch (batch buffers were 35% of all allocation); a file for each key table; fewer compactions | 2.12 | 32 | 70 |
| A flush is not split by size; a bounded iterator for each recent round | 1.91 | 31 | 65 |
| 256 KiB file writes; tasks of 512 lookups; reports encoded in parallel | 1.94 | 34 | 65 |
| 32 MiB files instead of 8 MiB | 1.82 | 35 | 60 |
| Records read in log order, with one iterator (chosen; three runs) | 1.69 to 1.82 | 32 to 38 | 58 to 70 |

Alternating with the last row, the first layout took 3.31 to 3.42 cores, 45 to 53 ms and 118 to 125 ms.

`BenchmarkStorage`, three runs each, at 400,000 and at 4,000,000 records:

| Variant | Uniform read, µs | Realistic read, µs | Commit, µs |
| --- | --- | --- | --- |
| First layout | 39 to 68; 110 to 129 | 21 to 44; 39 to 51 | 15 to 16; 24 to 28 |
| Pages, 8 MiB files | 31 to 40; 71 to 72 | 13 to 16; 22 to 23 | 7 to 8; 11 to 15 |
| and unsplit flushes, an iterator for each round | 29 to 34; 46 to 65 | 11 to 13; 16 to 19 | 6 to 7; 9 to 12 |
| and 32 MiB files | 26 to 35; 52 to 59 | 12 to 14; 16 to 21 | 6 to 8; 10 to 12 |
| The same with two index levels and no filters in level 5 (rejected) | 28 to 34; 52 to 62 | 12 to 14; 23 to 28 | 6 to 8; 20 to 22 |
| 32 MiB files, records read in log order (chosen) | 23 to 27; 35 to 50 | 12 to 14; 17 to 18 | 7; 9 to 11 |

Reads, restart and memory now [meet their goal](#a-round-and-a-restart). **The three goals of the burst are
missed.** A median round of the third row took, in ms: fetch 7.5, sort 6, stage 30, decision and indexes 7, apply 37,
results 24, transfer 7. Of the apply step, 21 ms were the three replicas' parallel lookups on the same 8 cores. The
profile is now flat: a mailbox lookup costs about 4.5 µs, spread over Pebble's levels, and doubles as the shard grows.
Each record is also copied about ten times through protobuf, gRPC and Pebble.

### What failed, and what was left

- **Huge pages.** Single loads seemed to take 200 ns, so I suspected TLB misses. `MADV_HUGEPAGE` on the heap changed
  nothing: 318 and 325 ms of CPU per round against 318 and 326. I did not check how many huge pages the kernel granted.
- **Large writes** are four times cheaper in `dd` (2.6 against 0.7 GB/s). The blob writer fell from 76 to between 33
  and 64 ms of CPU per round, which the total does not resolve.
- **Small files.** Pebble counts referenced blobs in a table's size, so a target of 8 MiB gave 1,161 files at 4,000,000
  records, against about 260. For the same reason the pages fill the last level and the mailboxes stay above it, where
  bloom filters are used.
- **Expiry** costs 29 ms per round on two cores, in commands of 25 ms (at most 60), behind one of which a round can wait.
- On paper, computing the results during the decision would hide about 15 ms, but needs a second way to link a round.
- On paper, intake entries that refer to pages would save 0.1 cores, but reports outlive their records by two days.

Not measured: files larger than the page cache, filters larger than the block cache (about 100 million mailboxes), a
snapshot transfer during the burst, and a burst longer than 135 s.

## From the decision to the results

A whole network at 8,000 messages a second, on one saturated machine, took 110 to 160 ms for this step. The exit rotated
its request over the replicas. In two of three rounds a follower therefore fetched and sorted all operations again, after
the decision. The exit now first asks the replica that fetched them for staging.

Separate runs of `BenchmarkBurst` gave 135 ms before this change and 164 ms after it, on a machine whose speed varied by more
than that from minute to minute. So one process switched among four variants in random order, round by round. The three replicas and the
exit shared 3 cores. Each row adds to the one above. The figures are each run's median in ms, over 40 rounds per variant
at full load and 80 at a quarter of it. The total starts at the exit's output.

| Variant | Quarter: after the decision | Quarter: total | Full: after the decision | Full: total |
| --- | --- | --- | --- | --- |
| Rotation | 45, 35 | 69, 56 | 137, 142 | 200, 206 |
| The staging replica first (kept) | 42, 31 | 64, 51 | 137, 149 | 198, 216 |
| Tasks of 128 lookups instead of 512 | 42, 34 | 67, 52 | 148, 144 | 218, 221 |
| Links computed during the decision | 36, 26 | 63, 50 | 127, 130 | 213, 209 |

A third run, with 40 rounds per variant, added the last two changes in the other order. Its totals were 60, 55, 55 and
54 ms at a quarter of the load, and 231, 212, 210 and 198 ms at full load.

- **The staging replica** saves 5 ms at a quarter of the load in all three runs. At full load the 3 cores are saturated,
  and the gain (20, 1 and -10 ms) is not resolved. On paper, it also saves a round trip between two operators, and 40% of
  the operations' bytes. The leader now computes all results: about 0.3 cores instead of 0.1, by the profile.
- **Smaller tasks** gained in one run of six. Three cores cannot show what they would gain on many idle ones.
- **Links computed during the decision.** The leader applied the expected `Decide` command to an uncommitted batch, and
  committed that batch if the next command matched. Every prediction held, and the results followed the decision 3 to
  21 ms sooner. But the decision came 4 to 8 ms later, because control shares the cores. A net 0 to 12 ms did not justify
  90 lines and a second path through `Apply`. It may gain more where control has its own cores.

Pebble options were tried on one replica's state machine, with 120 rounds of the same mix on one core. Each ran beside
the baseline, whose own CPU time ranged from 193 to 245 ms per round. None was kept.

| Variant | CPU time against the baseline, one figure per run |
| --- | --- |
| Bloom filters in the last level, which holds all compacted mailboxes at this size | +1%, -9% |
| `pebble.Reader.Get`, which stops at the first level with the key, for the results of writes | 0% |
| The same for all results | -3%; the results alone took 18% less time. Reads of old records were not measured |
| 16 KiB blocks | -7% |
| Row blocks instead of columnar blocks | +9% |
| A 512 MiB cache | +3% |
| A base level of 128 MiB | -7% |

## Checking the tests

`TestLongMailboxesMatchModelThroughExpiryAndImport` passed on its first run. It caught five of five planted bugs in
overflowed links, their erasure, export and import.

`TestSimulation` passed on its first run, so I planted seven bugs. Six failed within two seeds: later rounds visible, no
deduplication, staging before the import ends, imported reports behind the intake cursor, early erasure, and staging
after the decision. The seventh, answers dropped on abort, stops progress and shows as a test timeout.
That test is now part of the [round simulation](round-simulation.md).

On 32 cores at 8,000 messages/s, with the size switched every 6 s, tasks of 128 items took 99 ms from the decision to the results, against 159 ms with 512. On a fast host it was 53 against 95 ms. So tasks now have 128.
The windows with 512 came first, and were busier, so that overstates the gain.

## A round and a restart

Measured on a 32-core AMD EPYC VM that other jobs kept busy. Ranges cover
three alternating runs. Each command is `CGO_ENABLED=0 go test ./internal/role/mailbox -run '^$' -bench NAME -benchtime Nx`.

`Burst` (24x) sends 8,000 messages and 2,000 reports a second to one shard: 8,000 records and 6,000 reads in each 500 ms round. Three replicas, control and
a stand-in for the exit share one process and one disk, and all 32 cores at a load average of 50 to 90. The figures are each run's median.

| From the exit's output | An eighth of the burst (`-bucket-bits 5`) | The whole burst, through one publisher |
| --- | --- | --- |
| To the segments at the entry | 13 to 33 ms, for 1.3 MB | 62 to 104 ms, for 10.5 MB |
| To the signed indexes | 19 to 40 ms | 77 to 128 ms |

`Storage` (16x) runs one replica's state machine on one reserved core, with a mailbox per record and the files in the page cache.
Of the realistic reads, 85% are of the last three rounds, 10% of any round and 5% of empty mailboxes. `Restart` (6x) kills
a node of an idle network of processes on 2 cores, and times it from its start until it is ready.

| Records | 400,000 | 4,000,000 | Ratio |
| --- | --- | --- | --- |
| Restart, median | 252 to 359 ms | 288 to 377 ms | 1.0 to 1.1 |
| Heap, with a 256 MiB block cache full | 328 MiB | 282 to 347 MiB | 0.9 to 1.1 |
| Disk | 0.4 GiB | 4.2 GiB | 10 |

Opening reads each file's metadata, and no records. Under load, a restart also replays more of the Raft log, whose
length does not depend on the record count.
