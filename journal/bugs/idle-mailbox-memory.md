# An idle mailbox node's memory seemed to grow without end (no leak found)

**Found by** a model that wrote none of the code: 168 to 460 MB in 35 minutes, and still rising.

**Run.** One idle network at 256 buckets, with one replica of each group and rounds of 50 ms, so that a minute has the rounds of ten. The mailbox node hosts the control group and a shard.
It ran the third release's storage code, with `GOMAXPROCS=2` and without `GOMEMLIMIT`.

| Rounds | At 500 ms, that is | Resident, MB |
| --- | --- | --- |
| 3,249 | 27 minutes | 450 |
| 8,052 | 67 minutes | 752 |
| 12,856 | 1.8 hours | 902 |
| 23,663 | 3.3 hours | 935, the peak |
| 36,871 | 5.1 hours | 900 |
| 51,280 | 7.1 hours | 750 |

**Cause.** Each command rewrites its group's head, so even empty rounds fill memtables, which Pebble doubles up to 64 MiB. Heap profiles had 256 to 384 MB of memtables, and at most 40 MB of anything else.
Without cgo they are on the Go heap, so the collector allows as much garbage again.

**Bound.** Memtables count against the block cache, but for one or two that Pebble has retired. The Raft log in memory ends at a checkpoint of 32 MiB, plus 8 MiB that it retains.
So a database with little data has about 0.4 GB alive at most, and twice that resident. The operator's guide now gives that figure.

**Fix.** None. Smaller memtables would halve the idle figure, and [were slower](../round-throughput.md) under load.
