# Bringing a large replica back

## Problem

A mailbox replica that was down for 89 s took a whole snapshot, and its disk peaked at 3.0 times the data: the old state, the snapshot
file and the new state. Only a leader kept entries, and only for a follower that it had heard within 5 s. The documented disk is 1 TB
for 500 GB of data, so such a replica could not return at all. Any interruption also started the transfer again.

## Catching up

All but the last were judged on paper only.

| Option | Verdict |
| --- | --- |
| Keep a fixed hour of log segments | A healthy group would spend tens of GB. A start would have to read them all, or they would need an index |
| Only the leader keeps entries | The next leader has none, and the leader's restart is the usual cause of a change |
| Every replica spills what some member lacks, at each checkpoint | Chosen. A healthy group writes nothing extra, and an absence writes each command once more |

Followers do not know each other's progress, so every message carries the lowest index that the leader has matched. Once the missed entries
exceed the budget, all of them are dropped: a partial history is of no use to the absent replica.

## Rebuilding

| Option | Verdict |
| --- | --- |
| Copy the files of a Pebble checkpoint | Resumes only from the same sender, since each replica has other files. Its hard links keep erased data |
| Resume the key stream at a cursor | The sender must keep its view open between attempts, which blocks erasure, and a new leader has no such view |
| Repair the old state in place | Needs no extra space, but a voter would have a state that matches no index |
| Load into the next database, and compare key ranges by digest | Chosen. Any replica's snapshot at any later index continues the transfer |

Pages are keyed by round and never change, so they match. The mailbox keys change everywhere and are sent again. The price is that the sender reads
what was already delivered, at up to four times the transfer rate.

If the old state and the snapshot do not both fit, the replica takes the existing path for a corrupt disk. That needs no new Raft state, but
it needs the other replicas to have a quorum, so the sender says whether they have.

## Measurements

[The last section](#a-large-shard) has the largest runs. Neither needed a fix. That machine's 79 GB of free disk could hold neither five copies of an hour's
15 GB (three states and two spills), nor 42 GiB twice, so the catch-up and the rebuild's senders used tmpfs. These runs had every replica on one disk, evicted from the page cache:

| Records | Case | Result |
| --- | --- | --- |
| 4,000,000 | An absence of 5 minutes, on 4 busy cores | 1.26 GB missed, 1.33 GB applied in 17 s |
| 4,000,000 | A rebuild of 4.9 GB | 56 s, peak 1.13 |
| 12,000,000 | A rebuild of 15 GB | 153 s, peak 1.08 |

- The catch-up ran at the rate limit. The rebuild of 47 GB took 180 s to its interruption and 271 s after it, of which about 45 s are the comparison, on paper. The restart kept 96% of the staged bytes.
- `BenchmarkErasure` at 40,000,000 records, evicted, had not finished its two erasures at my timeout of 80 s, so it has no figure.

The rest of this section ran on a shared 32-core VM at load average 40 to 70. From 800,000 records, an absence of 30 s spilled 247 MB and took 2.3 s to catch up. Rebuilds of 1.2 and
1.5 GB took 14 and 17 s, with peaks of 1.15 and 1.13. At this size, the Raft log's segments are probably most of the excess. The mechanisms were not timed separately.

`BenchmarkStorage`, three runs each. In the last row, the fixture's files were evicted from the page cache about once a second.

| Records | Commit, µs | Realistic read, µs | Uniform read, µs |
| --- | --- | --- | --- |
| 400,000 | 4.6 to 5.3 | 11 to 13 | 27 to 33 |
| 3,200,000 | 6.1 to 10.2 | 15 to 30 | 40 to 60 |
| 3,200,000, evicted | 21 to 39 | 86 to 105 | 359 to 508 |

One erasure of that evicted shard took 9.8 s without its rate limit. The slowest commit of a round took 85 ms, against 44 ms before it. A later erasure rewrote 6% of the bytes.

## Reads at 40,000,000 records

From 4,000,000 records (28 to 36 µs) to 40,000,000, uniform reads slowed about three times. On paper the filters and index blocks then take 80 MB, and share what two memtables leave of a 256 MiB cache with the data blocks.
A cache of 768 MiB gave 46 to 68 µs against 100 to 136, for 670 MiB more heap. The benchmark's one core also runs the compactions, which were 63% of its profile, so single figures vary by a factor of four.

| Option | Verdict |
| --- | --- |
| A large cache everywhere | On paper: it fills with pages, in every replica of a small test network too |
| Reserve most of a large cache, and release it as the data grows | On paper: Pebble derives its shard count from the whole size, and shards of 2 MiB cannot hold the filter blocks |
| **Size it from the data at each start** | Chosen. A replica that has grown gains only at its next restart |

## Wrong guesses

- I took the state's size from Pebble's `BlobFiles.Local.LiveSize`. It omits the files that existed at `Open`: a shard of 1.2 GB reported 0.46 GB.
- The spill budget first followed the flushed size alone, which is 0 before the first flush. The test's absent replica lost its history at the first checkpoint.
- Spill files that survive a restart outlived the erasure that a long-stopped replica runs as it starts. An overdue erasure now keeps nothing.

## A large shard

These ran on a 32-core AMD EPYC VM with 125 GB of memory, and default records. `-evict` drops every file older than 10 s from the page cache each second.
`Storage` with `-records '[40000000]'` (42 GiB), three runs, in µs of wall time for each operation:

| Flags | Block cache | Realistic read | Uniformly random read | Commit of a write |
| --- | --- | --- | --- | --- |
| 30x, on one core that also compacts | 768 MiB, as after a restart | 13 to 48 | 46 to 68 | 9 to 40 |
| | 256 MiB, as after growing from empty | 21 to 56 | 100 to 136 | 8 to 12 |
| 10x, `-cores 8 -evict` | 768 MiB | 15 to 17 | 73 to 80 | 6 to 7 |
| | 256 MiB | 19 to 21 | 92 | 10 |

**The burst fits.** One of 4 shards has up to 1,500 reads and 2,000 writes in each 500 ms round. By the last row those take 52 ms, or 160 ms if every read is uniform. No larger shard has been measured.

`CatchUp` and `Rebuild` (1x, one run each) have three replicas in one process, with those 2,000 writes in each round. Both compare every key and value of the
[returned replica](../docs/replication.md#catch-up-and-rebuild) with the leader's.

| Case | Storage | Result | A round meanwhile, p50 and maximum |
| --- | --- | --- | --- |
| `CatchUp -absence 1h`, from 4,000,000 records. The hour's rounds were written in 147 s | tmpfs | 15.1 GB missed. It applied 15.5 GB in 116 s, without a snapshot | 18 and 35 ms |
| `Rebuild -evict` of 40,000,000 records, restarted halfway | The rebuilt replica on disk, its peers on tmpfs | 47 GB in 452 s. Its disk peaked at 1.003 times the data | 24 and 109 ms, against 20 and 88 before |
