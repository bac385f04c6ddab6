# Report intake

## Reassembly

The shortest report has 1,156 bytes and a record body has 512, so every genuine report has at least 3 fragments. A background
client sends one fragment in 64 rounds, and may go offline between two. A flood of first fragments must neither fill
moderation's memory nor evict those slow reports. All options were judged on paper.

| Option | Result |
| --- | --- |
| An LRU cache | At 6,000 fragments/s, 256 MB turns over in about 80 s. A background client needs 128 s for 3 fragments and 1,216 s for 20 |
| A scratch database with a one-hour window | 11 GB at that rate, and a new leader must replay the hour |
| Fragments in the replicated state | Replicates every forged byte |
| **The mailbox streams complete reports** | The mailbox already stores the fragments in one log. It reads one clear count byte, and moderation keeps nothing |

The first acknowledgement format signed only the body's hash and the round. A reporter could then write fragments to different
addresses and show acknowledgements for a report that moderation never received. It now signs the address.

`crypto/hpke` does not accept the sender's ephemeral secret, so a reporter could not show what an acknowledged ciphertext
holds. `sealbox` is X25519, HKDF and the existing SIV instead.

## Resolutions

| Option (on paper) | Result |
| --- | --- |
| One resolution address for each case | One write. But a sender can report their own message, learn that address, and see whether a recipient reported it |
| A cap on reporters for each case | The sender can fill the cap before the recipient reports |
| **A row for each reporter, delivered in batches of 1,024** | A replay costs about 150 bytes until the case closes. A large case rotates to the back after each batch |

For the same reason, the due date belongs to the report and not the case, and the reporter of a closed case waits.

## Throughput

Measured on a shared 32-core machine at load averages of 20 to 90, so small differences mean nothing.

| Change | Before | After |
| --- | --- | --- |
| Decide batch n+1 while batch n commits (8 threads, all-new cases, two alternating pairs; the same build also replaced CIRCL's X25519 with the slower `crypto/ecdh`) | 4,382 and 3,262 reports/s | 5,505 and 4,461 |
| On insert, compare with the sender's queue key instead of opening an iterator (600,000 cases, one run each) | 6,318 cases/s | 7,960 |
| Order evidence rows by round, and skip the reporter lookup for a new case (one run each) | 173 CPU-s, 7,960 cases/s at load 22 | 118 CPU-s, 7,564 cases/s at load 62 |
| Load keys without a mutex (three alternating pairs) | 5,335, 6,848 and 4,553 joins/s | 5,980, 6,806 and 4,721 |
| Skip the read barrier for accepted joins (three alternating pairs; reverted) | 3,554, 4,347 and 4,721 joins/s | 3,819, 3,684 and 5,942 |

The last two were wrong guesses. The key mutex had 70% of the contention profile, yet removing it gained almost nothing. The CPU
profile points at the goroutine that applies commands, at about 75 µs a join, half of it in Pebble's memtable search for a random key.
That goroutine also limits all-new cases, and faster signatures will not change that.

### Prefetching

A profile of `BenchmarkIntake/genuine` put 56% of the apply goroutine's time in three point reads for each new case: its ID, its sender's
member row and queue entry. A command now reads those rows first, sorted, on all cores. The command is also built in the first intake
stage, while the previous one commits. Three replicas shared 8 pinned cores with other work, at load averages of 30 to 45.

| Measure | Before | After |
| --- | --- | --- |
| Reports/s that each open a case, five alternating pairs | 6,998, 8,264, 7,867, 6,537, 8,058 | 8,816, 9,257, 9,479, 9,213, 9,250 |
| The apply goroutine's CPU time for a case, without the commit (one profile each; prefetching alone affects it) | 59 µs | 30 µs |
| Storing 600,000 cases without Raft (prefetching alone; one run, against the earlier figure) | 7,564/s | 15,937/s |
| Replays/s, one pair | 16,240 | 15,682 |

A sixth pair gave 7,118 and no result: a 28 s timeout ended the new build while it checked answers, after the timed part. Two earlier
runs of the new code also reached their timeouts, without a stack trace. The one pair that measured prefetching alone end to end ran
at load 135 and was worse (5,579, then 4,684), so each change's share of the gain is not known.

That still missed 10,000/s. Replication, apply, Pebble's commit (17 µs) and the answers ran in sequence for one mailbox shard.

### Batches and a pipeline

Each report made four calls to the eight-lane curve kernels, with 1, 5, 1 and 1 lanes in use. Now 32 reports share each call.
The last hop's signature covers the other four, so it is verified first, and a forgery costs one lane. Up to four decided batches
commit and answer at once, in any order; the cursor waits for all of them. Three replicas shared 8 reserved cores, with `commitment_batch` 1.

| Measure | Before | After |
| --- | --- | --- |
| Reports/s that each open a case, first pair | 9,457 | 14,267 |
| The same, three alternating pairs | 9,571, 9,959, 9,658 | 14,141, 14,703, 14,573 |
| Their CPU time, over all three replicas | 541 to 578 µs | 408 to 428 µs |
| Replayed, forged and altered reports/s, one pair | 18,483; 35,296; 55,180 | 31,154; 77,397; 91,677 |
| CPU time for a report of a 2,000/s flood, with 18 idle nodes, three pairs on 2 cores | 255, 228, 247 µs | 156, 146, 154 µs |

Except in the first row, the new build also had the cached verification tables of [signature-kernels](signature-kernels.md).

| Variant, 100,000 new cases, one run each | Reports/s |
| --- | --- |
| **Batched curve operations, four pending batches** | 14,874 |
| Batched curve operations, one pending batch | 9,702 |
| Value separation from 512 bytes (reverted) | 13,038 |
| L0 compaction at 12 sublevels, and a 512 MB base level (reverted) | 15,251; at 300,000 cases 12,875, against 14,258 |
| The same with 16 MB memtables (reverted) | 13,511 |

So the pipeline gives nearly all of the rate for new cases, and batching saves the CPU time under a flood. Tuning Pebble was a wrong
guess, although compaction has 17% of the profile. Another run of 300,000 cases gave 11,882/s.

The leader now decides a genuine report in 103 µs. Each replica's apply goroutine spends 25 µs on a case and 18 µs on the commit, which
bounds a replica with its own cores near 23,000/s (computed, not measured). Under the flood, deciding takes 54 µs a report and applying
21 µs over three replicas: 0.15 cores, before garbage collection and transport. A cache of verdicts for replays could save at most
0.05 cores of that, and was not built.

## Floods, joins and the console

These figures are from a busy 32-core AMD EPYC VM with AVX-512 IFMA. [Another entry](superseded-figures.md#moderation-without-priority-credentials) has the runs of 3 million joins.
In the intake benchmarks, all three replicas share one process, and `commitment_batch` is 1.

| Measure | Result | Command |
| --- | --- | --- |
| Intake of replayed, forged and altered reports (one run) | 31,000/s, 77,000/s and 92,000/s | `taskset -c 0-7 go test ./internal/role/moderation -run '^$' -bench Intake -benchtime 40000x` |
| CPU under 2,000/s of those three kinds, with 18 idle nodes | 0.3 cores | `taskset -c 0-1 go test ./internal/role/moderation -run '^$' -bench Flood -benchtime 12000x` |
| Issuing a join's priority credential | 0.6 ms of CPU | `go test ./internal/crypto/ratelimit -run '^$' -bench .` |
| At 600,000 cases: a page of the queue, of one sender, of all cases | 1.6 ms, 0.6 ms, 0.1 ms | `go test ./internal/role/moderation/state -run '^$' -bench Console` |
| The summary, if all 600,000 are overdue | 0.4 s | The same |
| The chart of a moderator who is a member, if all 600,000 are in its period | 1.3 s | The same |
| A search that reads all 600,000 | 1.9 s | The same |
| Storing new cases, on the one goroutine that applies commands | 15,900/s | The same |

The [manual's figures](../docs/reports.md#performance) for reports that open cases were taken at a load average of 120. An invalid token costs 0.3 ms, and only on a report that opens or joins a case.
A replay costs a full verification, and one row of about 150 bytes until the resolution is written.
