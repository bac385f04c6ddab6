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

The target for a new message is 3 s, which the last row missed. A contact's new mailbox can overtake, because the ratchet and the history already tolerate reordering.
The last row predates the separate channel for changes, with which the member's own post takes under 2 s in the model. Overtaking at first put the member's own text in the middle of the backlog, so a late text now precedes those too.

### A new post

We first held that a post cannot overtake. But a text depends on the backlog in only two ways. A change may have removed its author, which one probe of the channel of changes rules out.
And its author's proof may be unread, so each post now has that proof in place of padding. Live reads already fetched such a post, and left it in a buffer. It is now shown, and read again in its turn as a duplicate.

The history was the harder part. A late text moves back only among its author's, and by at most 256 messages, so the backlog would have followed the new post for good.
Moving each early post when the cursor reaches it would rewrite its keys. Instead, early posts take positions 2^32 ahead. A first version acted only on a backlog of over 64 records,
and missed the posts of the first second, when no probe has been answered. It was found because a test still passed with the check for changes removed.

On real servers (`BenchmarkNetworkGroupBacklog`), a post that is sent a second into a catch-up of 1,060 took 0.45 s in each of three runs, and the backlog 9.5 to 9.6 s. A post still waits if an unapplied change precedes it, because its channel is then unknown, and with the low-data setting, which has no live reads.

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

Half of the spare slots went to the channels of changes, which need no probe without a notice. These are the slowest of 24 posts in the model (`TestDataSaverReadsQuietGroupsInTurn`):

| Quiet groups | Before | Now | The member's own post |
| --- | --- | --- | --- |
| 1 | 73 s | 39 s | 80 s, now 120 s |
| 4 | 288 s | 153 s | 120 s |
| 10 | 796 s | 411 s | 120 s |

**Three minutes for more than four groups is not met.** A probe covers one mailbox, so each group costs 40 s. The alternatives are on paper, in MB a day at the mean load, against the limit of 15:

| Option | MB | Result |
| --- | --- | --- |
| Today: 9 for the bucket's index, and 4.5 for slots | 13.5 | Four groups |
| A slot in 18 s | 19 | Ten groups |
| Several addresses in one probe | 13.5 | The exit would link a member's groups |
| Stream the broadcast index, which has 8 hints a round | 15.3 before any slot | Any number |
| Both indexes with hints cut to 24 bits and Golomb-coded, and a slot in 60 s | 13.8, and 15.4 with an hour of burst | Any number, but direct messages are slower |
| One index for 64 rounds, padded once, with hints that the shards derive from addresses | About 9 | Any number. It needs new replicated state in the mailbox tier, and its own analysis of sizes. Not built |

The last is the way forward: seven eighths of today's index are dummies, because each round is padded. They cannot simply be left out, since the entry holds both forms and would compare them.

The 17.4 MB of a busy run is that run's rate, kept up for a day. The excess is the padding that [hides a bucket's load](padding-level.md). A day with an hour of the full burst, which is half of a day's messages,
has 13.2 hints a round instead of 12, and so computes to 14.3 MB. A day whose messages all come in bursts computes to 15.2.

## A full disk

Letting a shard's leader decide was the first plan. But any replica builds a round's live rows, before staging, and a signed row for a refused write would show a message that was never stored.
So control puts the limit in the command that opens the round. Results need no flag: a write without a record was refused. Anyone can label a write as a report, so a second threshold stops those too.
`TestFullDiskRefusesMessagesOnly` raises the reserve above the free space. No test fills a real disk.
