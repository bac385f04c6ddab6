# Thirty days of data

## Problem

A network of 400,000 daily members keeps 1.8 billion records, or 450 million in each of four shards. The largest shard measured had 40 million, and no run had
expired records as fast as it wrote them. The target is 100 ms at p99 for a round's work at the alert's peak. [The manual](../docs/mailbox.md#a-full-shard) has the current figures.

All runs shared a 32-core AMD EPYC VM with other jobs. Its disk served 8,800 random reads a second to one thread and 25,000 to eight, and each cost about 45 µs of CPU time.

## What stands for what

A real shard has 500 GB, and the disk had 30. So `shardstate.BenchmarkRetention` keeps every key and every file, and empties the values that it does not read.

| In a real shard | In the benchmark | What that hides |
| --- | --- | --- |
| 450 million records in 225 million mailboxes | The same 281 million keys, in 28,500 files and 12 GB | Compactions and rebuilds move fewer bytes for each key |
| A block cache of 4 GiB, and a page cache | 1 GiB, and files older than 10 s are evicted every few seconds | A real page cache holds the last hours, so most of the alert's reads would be warm |
| Every file is open | Cold reads go to the older half, whose files fit a limit of 20,000 descriptors. They are opened before the run | The first minute after a restart |
| Three replicas and Raft | One state machine, driven in real time | The log's sync, and the transfers |
| Read rounds close at their own times | A read round and a write round start together | Nothing: this is the worst case |
| A rebuilt replica or a new shard has its own machine | It shares the process and its 5 cores | The new shard stays small, and gets only the 400,000 records that have values |

## Roofline

A round has 2,000 writes, 2,500 reads of which 250 are cold, and 2,000 expired records. By a profile, the write round takes 137 ms of CPU time, the read round 150 and expiry 132.
The first two need 57 ms on 5 cores that nothing else uses. The profile is flat: a lookup takes about 20 µs, in cache misses on the filters, indexes and blocks of each level.
A cold read takes 3 to 4 disk reads, and an expired record up to 1. With 1,000 cold reads there were 5,600 disk reads in a round, or 220 ms of this disk.

**The target is missed.** No run had 5 cores to itself: the load average was 28 to 84. The sized machine, with 8 cores and NVMe, has not been measured.

## Changes

These runs have 64 rounds, and `-read-latency 100us`, which emulates a disk without a queue. Times are in ms. With so few rounds, p99 is the second slowest.

| Variant | Load average | Write, p50 and p99 | Read, p50 and p99 | CPU time of a round |
| --- | --- | --- | --- | --- |
| Before | 37 to 41 | 84, 488 | 221, 315 | 501 |
| One expiry command between two rounds | 37 to 77 | 110, 321 | 271, 395 | 518 |
| and four workers for each core, with tasks of up to 128 | 27 to 35 | 87, 116 | 222, 307 | 524 |
| and tasks of 16, with one reader for each worker (chosen; two runs) | 41 to 43; 59 to 64 | 130, 172; 131, 172 | 140, 179; 145, 178 | 514; 570 |

- **Expiry** ran eight commands of 4,096 cold lookups back to back, and a round's commands waited behind each. One in each round still erases 46 times the usual rate of writes.
- **Tasks.** Results are read in log order, so all cold records fell into the first two tasks, which read them one at a time. Small tasks spread them.
  That costs the write round 45 ms in the median, because the read round now competes for every core. The slower of the two rounds ends 130 ms sooner at p99.
  On 400,000 cached records, `BenchmarkStorage` took 8.9 to 9.5 s of CPU time before this change and 8.9 to 9.3 s after it, in three alternating runs.
- **Open files.** A shard has a table and a blob file for each 32 MiB, and kept only 16,384 open. A first run had 1,000 cold reads from all of them, without a warm-up. It took 8,700 disk reads a round instead of 4,800, and fell seconds behind.
  The limit is now a quarter of the process's descriptors, so two databases can also no longer exhaust them. Its gain was not measured alone, because this machine allows only 20,000.

## What failed, and what was left

- `pebble.Reader.Get` for the results of writes stops at the first level with the key. Switched every 16 rounds in one process, it took 14% less CPU time in one run and 5% more in the next. It was dropped.
- I first kept bytes only in 200 runs of pages, and so had few files. That hid the cost of opening files.
- An export looks its mailboxes up one at a time. Parallel lookups would move a shard's share sooner, but would take the disk from the rounds.
- A whole daily erasure was stopped after 7 minutes, when it had rewritten 37% of the mailboxes' tables. At that rate it takes 20 minutes.

## The chunk store

`chunkstate.BenchmarkRetention` has 1 million whole chunks, and 40 million index entries that stand for a shard's 172 million. [The manual](../docs/attachments.md#measurements) has its figures.
Reading the code for it found that [each expiry wrote hundreds of files](bugs/chunk-expiry-file-count.md).

An expiry command looked up its 1,024 index entries one at a time, at 280 µs each on this disk. It ran 15 times in a row each minute, and uploads waited behind it. It now has the records' two changes.
These are three alternating runs of `-benchtime 190x -chunks 100000 -index-entries 20000000`, with `GOMAXPROCS=4`, a load average of 42 to 180 and a shared disk. Times are in ms.

| Variant | An expiry command, p50 | Storing a round, p99 | The slowest round |
| --- | --- | --- | --- |
| Before | 161, 288, 479 | 860, 356, 2,136 | 1,184, 577, 2,418 |
| Parallel lookups | 83, 76, 59 | 45, 92, 23 | 152, 269, 115 |
| and one command in each round (chosen) | 92, 83, 68 | 35, 50, 73 | 48, 62, 80 |

One command in each round erases up to 2,048 chunks a second, or eight times the alert's uploads. In the benchmark, both kinds of command have a fixed phase. In a network a store can arrive just after an expiry has begun, and then waits for all of it: at most 165 ms in these runs.

## The soak

The protocol fixes the lifetimes, so the script builds with an overlay: a day is 2 minutes, a mailbox's period 1 minute, and a record lasts 10 days. The run thus covers 55 daily erasures and epochs, and 5.5 lifetimes of a record.
It sent 84,127 messages, at a load average of 26 to 535. [The manual](../docs/mailbox.md#a-soak) has the memory and the disks. Goroutines and open files were level too.

- The build preceded the changes above, so the soak has not run with them. Its links were not emulated.
- At this load the bounded caches do not fill. A mailbox node's live heap rose from 190 to 194 MiB in the last hour, and the largest increase in its profile was Pebble's own memory. Moderation's rose by 1 MiB.
- The run also had a report flood, whose four members spent their slot budgets after 20 minutes. So **the checker failed the run**: 21,714 of their reports had no verdict, and 120 were `expired`, each over 28 minutes after its message.
  It found no other violation, and the 179 reports of ordinary members were verified. [That was the generator's fault](bugs/soak-flood-failed.md).

### With the flood restored

A second run lasted 80 minutes, or four lifetimes of a record, on the servers and clients of commit 5799d13d, before the phone's slots were rescheduled. The load average was 20 to 170.
All 88,027 deliveries arrived, and all 19,594 reports had a verdict, with a p99 of 2.3 s. **The checker still failed it,** for two reasons:

- 12 of 202 photos expired before their download ended, each 24 to 27 minutes after its upload, and the chunks last 24 in this build. All belonged to two phones, whose downloads got only idle slots. In a real network they would have had 32 days.
- One of 4,942 altered reports was `expired`, not `rejected`. The bug's entry has the presumed cause.

The run was not repeated after the later changes. Each cell is a node's mean, in MiB, over the six periods of 10 minutes from minute 20.

| Nodes | Live heap | Disk |
| --- | --- | --- |
| Entry | 105, 105, 105, 106, 106, 106 | 18, 15, 14, 17, 16, 13 |
| Mailbox | 181, 198, 212, 215, 218, 226 | 80, 85, 86, 90, 92, 91 |
| Moderation | 81, 82, 83, 83, 84, 85 | 2.5, 3.6, 4.9, 6.0, 7.1, 8.6 |

The hops were level. At the end, 127 of a mailbox node's 211 MB were Pebble's cache and memtables, which have limits, and 64 the heap's floor. So the run does not show where that heap levels off. Moderation holds 4,112 cases that nobody closed.

## Three months on unchanged servers

The soak changes the constants. To test the real ones, 21 unchanged processes ran under `hush-bench run --dir`, while `hush cluster clock` moved every clock ahead by one or two days every 15 to 20 s.
Each of three runs covered 28 days on the same disks, with 80 new members, phones, photos and a flood. Ten members stayed offline for all 28 days. The third run added edits, votes, 140 restarts of clients, and 88 kills, pauses, emptied disks and rolled-back disks.

| Days | Deliveries | Verdicts | All disks at the end, MB |
| --- | --- | --- | --- |
| 0 to 28 | 13,925 | 1,123 | 297 |
| 28 to 56 | 13,518 | 1,250 | 490 |
| 56 to 84 | 6,817 | 832 | 300 |

Nothing was lost or wrong. The first two runs showed [an error of the checker](bugs/benchmark-checked-too-little.md), and pass without it. One phone that got 1.7 deliveries a second waited up to 588 s for a post, before its slots were rescheduled.
This tests the age of data and not its volume: only a few thousand of the 14.5 million rounds were opened. The benchmarks above remain the only evidence for full shards.

## Moderation

`BenchmarkConsole` has 3 million members and 600,000 cases, and now also reports CPU time, the heap and a restart. It was not run to its end, because the machine was overloaded.
So the console's target of 300 ms is unconfirmed since its views were indexed. [The earlier figures](report-intake.md#floods-joins-and-the-console) missed it for the summary, the chart and a search.
