# Uploads and the chunk store

## The problem

A photo is 300 records. As writes, it would take 150 s of a computer's slots, fill the rounds' log, and let files stop all texts by filling a shard.
400,000 daily members store about 250 chunks a second, or 10 TB in 32 days for each copy. [docs/attachments.md](../docs/attachments.md) describes the result.

## Roofline

| Step | Bound | Measured |
| --- | --- | --- |
| Upload of 150 KB, at a round trip of 90 ms | 3 round trips to connect, up to 0.5 s to the first close, a second round, and a pass: about 1.5 s | 1.6 s |
| Download | 49 pages, at 2 a second and at one in 1.5 s: 24.5 s and 73.5 s | 24.5 s and 73.5 s |
| Bytes written for each chunk | 1 without a log, and 2 with Raft's | 3.0 for the whole process at 1,000 chunks/s, and 4.2 at 250/s for half of the time |
| Index | 49 bytes a chunk, or 32 GB of 10 TB, which the daily erasure rewrites | [Measured with 41 million entries](thirty-days.md#the-chunk-store) |

The process's bytes are the kernel's `write_bytes`, and include the records and three Raft logs. A line through both runs gives 2.6 for each chunk byte, plus 3 MB/s. The excess over 2 is not explained.

## Options

Only the chosen options were built. The others' numbers are computed.

### Replication

| Option | Result |
| --- | --- |
| Chunks in the shard's log | A round's commit would wait behind 2 MB of chunks, a rebuild of the records would copy twelve times their size, and one full disk would stop both |
| Quorum writes without a leader, and anti-entropy | One write for each chunk, and no bootstrap. But repair, scrubbing, the check of an old disk and erasure would all be new code, and replicas could disagree on a chunk that is being written, which breaks I5 |
| A second Raft group on the node's `replica.Host` | Any failure of a group restarts every role of its node, and an unready group makes the node unready. So a broken chunk disk would take a mailbox replica down |
| **A second Raft group, on its own Host** | It reuses recovery, rebuild and scrubbing. The cost is 60 lines that rename one gRPC service, and the second write |

The values go to Pebble's blob files, as the records do, so both state machines now share that tuning (`bloblog`).

### Creating the group

A new group needs a bootstrap, and an upgrade would then need a command on every mailbox node. A replica cannot simply bootstrap an empty directory, because that may be a replaced disk.
So each replica that has been ready keeps a marker outside the group's directory, and the group bootstraps only if all members answer that they have none. The same marker later serves as the evidence of a loss.

The group's directory is inside the shard's. Backups, `--discard-state` and the erasure of a removed replica then cover it with almost no new code.

### A fixed view for reads

I5 needs each replica to give the same page, but the store's log is not ordered with the rounds.

| Option | Result |
| --- | --- |
| A chunk is visible only after its round's timeout | It adds 5 s to a preview whose target is 3 s |
| A commit in every read round | It delays every text that is read through the mix |
| **A commit only before the answer "absent"** | A hit is final anyway. Later chunks become visible after that round, which is still before their message |

A store that does not answer would then fail the whole read round, texts included. So a lookup gives up after 400 ms, which is a stated exception to I5. The exit's reply binding still releases only one version.

### Growth

Copying a new shard's share would move terabytes that expire within a month. Most reads are of new chunks, so old ones stay, and a miss asks the other shards. A miss therefore costs a call to each shard, which is fine for tens of shards and not for hundreds.
Only a draining shard moves its chunks. Control first permitted its removal unless it had reported chunks, which lost them if control restarted while that shard was down. It now needs a report of none.

### The budget

| Option | Result |
| --- | --- |
| In each replica's memory, as for reads | Three budgets for each member, and a new one after each restart |
| Replicas exchange their buckets, and keep the emptiest | Concurrent use of three replicas still counts once |
| A commit before each seal | Exact, and a round would wait for the log that carries the writes |
| **A commit after each seal** | One budget. An overdraft is bounded by the slots in flight, and is repaid |

### The link

A frame is at most 128 KiB, and the entry buffers one for each of up to 262,144 connections. So a round carries 6 chunks of a member, and a photo takes two rounds instead of a larger frame.
On the session's connection, those 94 KB would hold a write slot for 750 ms at 1 Mbit/s, and so make its time depend on the upload. A second connection costs three round trips.
[The flow control](upload-flow-control.md) has since split those frames for slow uplinks.

### The interval

| Interval of upload rounds | Other files in a round, at 1,000; 10,000; 400,000 daily members | Upload time |
| --- | --- | --- |
| **0.5 s** | 0.06; 0.6; 23 | 1.6 s |
| 10 s, with a whole file in one round | 0.6; 6; 230 | Up to 11 s |
| 60 s | 3.5; 35; 1,400 | Up to 61 s |

No interval within the target of 3 s gives a small network a useful set. Filler from the middle hops would, but only if it looked like files to the exit. It would have to be stored, and later downloaded.

## What is still open

- The limit of 100 ms on the writes' p99 was measured only on a shared machine. The mailbox shards do not yield to a write round, and the test network had one disk.

## Rounds of only cover

A review found that a shard answered a round without chunks at once. The entry could therefore tell cover from a file by a round's duration, and by its success while the store was down.

| Option | Result |
| --- | --- |
| Commit an empty command for every round | The outcome is equal, but a file's bytes still lengthen the replication and the sync |
| Store cover as real chunks | Equal in every respect, but cover would add 40% to a store of 10 TB (computed) |
| **The exit turns a no-op into a padding chunk for a random shard, which logs it and does not apply it** | The same bytes reach the same logs. Only the write to Pebble's memory table and the later flush differ, which has not been measured |

Every shard also commits a round in which it has no slot. A repeated chunk goes to the same shard and a repeated no-op does not, so with one store down, only cover would otherwise succeed in the end.
