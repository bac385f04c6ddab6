# The Raft log and its threading

## Problem

An entry shard must commit 50 to 100 MB/s with a p99 under 50 ms. A local cluster has over 30 mostly idle replicas, and must start in about a second.

## Options

| Choice | Rejected, on paper only |
| --- | --- |
| Own segment files, one frame and one `fdatasync` per group commit | Pebble as the log: it rewrites onions that live for seconds |
| Recycle segments, and grow new ones in zero-filled steps of 128 KiB | Full preallocation: 16 MiB for each idle replica |
| A random salt and a sequence number in each frame | A checksum alone: it cannot tell recycled bytes, or a frame forged inside a command, from the log |
| The live log in memory | Reading it from disk: entry shards retain the same bytes anyway |
| Raft's asynchronous storage writes | The synchronous loop: a slow sync would delay heartbeats |
| A mutex around the I/O-free node | An event loop: one more goroutine switch for each event |
| Our own election timer | Raft's draws from `crypto/rand`, so schedules would not replay |
| Pebble without its write-ahead log | With it, every command is logged twice, and a full disk panics in the commit path |

## Measurements

Only the combination was measured; the choices were not timed separately. `docs/replication.md` has the table and the machine.

- The disk does 668 MB/s in synchronous 1 MiB writes, so three copies of a 1 MiB command on it take 4.7 ms. The measured p50 is 8 to 10 ms at 105 MB/s,
  and p99 is 17 to 38 ms. The rest is presumably gRPC and copying; it was not profiled.
- A new group is ready in 220 to 340 ms.
- 30 idle replicas in one process use 15% of one core, with a 50 ms tick and a 100 ms heartbeat.
- The same 30 replicas, sharing 2 cores with 21 busy-looping processes, held no election in 20 s.

## What failed

One stream per peer. Under the race detector on a loaded machine, a 16 MiB command failed to commit within 60 s in 2 of 4 runs. The likely
cause: heartbeats waited behind it, followers held an election, and the command was proposed again. Appends and proposals now have their
own stream, and the retry timeout grows with the command's size. Five further runs passed.

That change raised the worst leadership handover from 9 ms to 490 ms. An idle stream notices that its peer restarted only at the next send,
and that message was lost. Resending it on a new stream brought the worst case to 16 ms.

The simulation first took 300 s for 20,000 schedules on 12 cores. Its heap is tiny, so the garbage collector ran constantly, and each probe
response decoded every membership change in the log. With both fixed, 50,000 take 135 s.

## Commit and failover times

`go test ./internal/replica -run '^$' -bench Propose -benchtime 6s`, and `-bench Failover -benchtime 40x`. Three load runs and 80 failovers of each kind, with three replicas in one
process and on one ext4 disk, loopback without TLS, on a shared 32-core AMD EPYC VM. Load is open-loop, and spread over all replicas.

| Case | p50 | p99 | Maximum |
| --- | --- | --- | --- |
| 200 commands/s of 100 bytes | 2.9 to 3.2 ms | 8 to 34 ms | 59 ms |
| 52 MB/s in commands of 64 KiB | 2.2 to 2.6 ms | 6 to 29 ms | 61 ms |
| 52 MB/s in commands of 1 MiB | 8.9 to 10.1 ms | 18 to 19 ms | 23 ms |
| 105 MB/s in commands of 1 MiB | 8.4 to 10.1 ms | 17 to 38 ms | 63 ms |
| Leader killed, to the next commit | 411 ms | | 815 ms |
| Leader closed, to the next commit | 7 ms | | 16 ms |
