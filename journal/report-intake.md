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

**The target of 10,000/s is still missed.** Replication, apply, Pebble's commit (17 µs) and the answers remain in sequence for one mailbox
shard. Two commands in flight would overlap them; that was not tried. Nor was a replica measured with 8 cores of its own.
