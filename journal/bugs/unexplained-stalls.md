# Three stalls had no isolated cause (no fault found)

**Found by** the models that made the [final checks](../final-check.md) and measured [sites](../sites.md).

**Symptom.** `rollback.toml` stalled for 8 s on shared cores. Two clusters on one machine stalled in the same 10 s. Rounds that spanned sites had a p99 of 12 to 13 s, and left a message unread after a drain of 12 s.

**Runs.** Commit `ca11ff6`, on a shared 32-core VM whose load average reached 62. No run had a violation, and every message was read. The drain timeout was the default, 2 minutes.

| Workload | Messages | Send to read p99, maximum, s | Longest gap, s |
| --- | --- | --- | --- |
| `rollback.toml`, seed 26183, on 2 cores | 2,090 | 9.3, 12.3 | 10.6 |
| The same, with four busy loops on those cores | 2,090 | 9.6, 12.4 | 11.8 |
| `three-sites.toml`, seeds 1 and 2 | 3,610; 3,669 | 2.0, 2.7; 2.4, 3.0 | 0.6; 0.6 |
| With `partitions=3` and `extra_workers=0`, so that each round spans the sites | 3,610; 3,669 | 4.0, 6.0; 3.6, 4.7 | 0.8; 1.0 |

**Results.**
- A stall of about 10 s is part of each run of `rollback.toml`. The rollback of the entry's disks alone gave a gap of 10.8 s, on unrestricted cores. `openRound` then waits one round timeout, because the lost rounds may be undecided. Busy cores added 1.2 s. The first run's history is gone, so it is not shown that this was its stall.
- The simultaneous stall did not recur. The runs across sites had no fault, and ran beside `rollback.toml` and other work.
- Rounds that span sites take twice as long, and 6 to 9% of the submissions were refused, as [the operator's guide](../../docs/operations.md#several-sites) warns. No message took over 6.1 s.

**Fix.** None. The specification of the entry now states the wait.
