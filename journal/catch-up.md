# Catching up, the slot budget, Data saver and a full disk

## Problem

A returning member had 12 s at 16 slots a second, and then 2 a second: 500 waiting messages took 170 s, and 1,060 took 446 s, with a new one waiting 419 s behind them.
A boost had no limit, so one member could store 48 GB in 30 days, and a full shard stopped every round. The rate may not depend on what is waiting (I10).

## The rate

| Option | Result |
| --- | --- |
| Continue until the backlog is read | Rejected: the entry would learn its size |
| Read-only slots | Rejected: the entry cannot see an operation, and a flag that the exit enforces would mark the returning members' reads |
| Credit of 1 slot per round offline, which is what the member would have had | On paper: 500 messages sent in a minute leave 188 for the slow rate, 94 s. Kept for the low-data setting, whose hourly average it preserves |
| **8 slots per round offline, at most 640 plus 192 a day, spent at 64 a round** | Below. A minute offline costs about 2 MB of cover |

64 slots fit one client frame. The cursor's window grew from 64 records to 256, because three rounds of reads are in flight. The credit waits for the last missed index,
and the profile keeps its remainder. Otherwise a `hush send` would take the indexes, and leave the next `hush read` with the backlog and no credit.

These ran through the CLI with on-disk profiles and 21 local node processes, on a 32-core VM with a load average of 50 to 100 from other work. Times include opening the profile.

| Case | Before | Now |
| --- | --- | --- |
| 500 direct messages, after under a minute offline | 170 s | 5.7, 5.7, 5.1 s |
| 1,000 direct messages and 60 posts, after 7 days | 446 s | 9.6 s |
| Meanwhile, in the same chat: a new message; the member's own | 419 s | 0.7 s; 0.6 s |
| 1,000 posts and 60 direct messages, after 7 days | | 9.4 s |
| Meanwhile, in the same group: a new post; the member's own | | **7.6 s; 7.9 s** |

The target for a new message is 3 s, which the last row misses. A contact's new mailbox can overtake, because the ratchet and the history already tolerate reordering. A post
cannot: it may depend on an unread proof or departure of its author. The last row predates the separate channel for changes, with which the member's own post takes under 2 s in the model. Overtaking at first put the member's own text in the middle of the backlog, so a late text now precedes those too.

## A week of indexes

The 7 days above were a jump of the clocks, so their index was nearly empty. A real week has 1.2 million rounds and 40 to 60 MB, which was measured only in parts.
Mailbox control builds it at 0.12 to 0.33 µs a round from a cached database. Matching a day against 100 contacts (`BenchmarkDayOfHints`):

| Matcher | Time |
| --- | --- |
| A binary search for each channel | 2.6 s on this machine, 1.7 s on a quiet one |
| A 4,096-bit filter of the round's hints first | 1.1 s |
| Also 256 rounds, not 16, for each AES key expansion | 0.21 to 0.24 s |

A wrong guess: that the AES kernel served clients. They use the library, whose key set-up was most of the remainder. Long indexes also yield to the filling of slots, so the member's own
messages leave meanwhile. A new message still waits for the download: 4 to 5 s at 100 Mbit/s and 40 s at 10, on paper. Sending the newest index first would fix that, and is not built.

## Many members at once

Max-min fairness over three rates would need another count in every shard report. Instead, slots beyond 8 are no demand, get an eighth of the quota, and stop under any allowance.
So the governor is unchanged, and a crowd at the peak rate cannot take the quota from the others. When 396 members with full credit connected at once beside 204 others, no round aborted
or was skipped, 19 submissions were refused, and they read 2,957 messages with p99 3.4 s.

## The budget

| Option | Result |
| --- | --- |
| Separate budgets for boosts and catch-ups | The entry would have to keep each member's last time online, and could not tell the slots apart |
| A counter in each replica's memory | A member triples it by changing replica, and a restart refills it |
| A rule of the state machine | Rounds would affect each other, but a snapshot's replay needs them independent, and a refusal must stay true on a lagging replica |
| **One token bucket, derived from the log and checked before proposing** | One number for each member above the foreground rate. Concurrent submissions overdraw it slightly |

Time offline refills the bucket at the foreground rate, so catch-ups add nothing to the bound: 6.6 GB in 30 days, and 0.76 MB a day of a bucket's index. 16,384 slots are 19 minutes of boost.
At the full flood's rate per member (15 members, 40 reports/s), a 5-minute run answered all 12,480 reports, with p99 2.3 s. The 750 members were not run.

## Data saver

Groups were probed every 10 to 20 minutes, and a waiting post made the client probe all of them again at every index, so its own write queued behind those.

| Option | MB a day at the mean load | Result |
| --- | --- | --- |
| Stream the broadcast index | 18, on paper | Any number of groups, but over the limit of 15, and a flood raises it |
| Probe with cover slots, one in 32 s | 15.4, from measured sizes | A post in 32 to 55 s, and the member's own in 63 s. Too much data |
| **The same, one in 40 s** | **13.5, measured** | A post in 30 and 40 s, and the member's own in 68 and 80 s |

Three active groups use every slot, and stay within 3 minutes in the model. More share the slots, and a quiet group then waits up to half an hour. The padding follows the load, so a
one-bucket network whose only sender boosted cost a background member 19 to 21 MB a day while that lasted. The low-data setting measured 19.4 MB an hour, and the default 55.8.

## A full disk

Letting a shard's leader decide was the first plan. But any replica builds a round's live rows, before staging, and a signed row for a refused write would show a message that was never stored.
So control puts the limit in the command that opens the round. Results need no flag: a write without a record was refused. Anyone can label a write as a report, so a second threshold stops those too.
`TestFullDiskRefusesMessagesOnly` raises the reserve above the free space. No test fills a real disk.
