# Upgrades, and their rehearsals

## Problem

About 180 commits followed 87aa122, many with their own upgrade note. Nobody had run the notes together. The manual still said to
upgrade one node at a time, while two notes said that some groups must not be.

## The order

| Note | Consequence |
| --- | --- |
| Mailbox replicas must agree on dummy hints. Shards must know write limits before control sets them | All mailbox nodes at once |
| An old moderation replica cannot apply version 2 commands | All of moderation at once |
| Guarded writes need the exit, priority tokens need the mailbox, moderation and the entry, and fast catch-ups need the entry | Clients last |
| No note, found by reading the diff: an old entry replica refuses slots that a new one admits | Each entry shard at once |
| Live reads need hops 1 to 4 and the mailbox tier | The entry last, so that its first live session finds the rest |

## Rehearsal

Six operator directories that exchanged only `public/`, 24 node processes on loopback (3 for each group, and 3 more for the mailbox shard), and
`hush operator` and `hush node` only. Three old clients sent a direct message every 2 s, two group posts every 4 s and a report every 12 s.
Each row is one run, on a 32-core machine with other load. Latency includes up to 0.5 s of polling.

| Run | Direct messages | Posts | Lost or repeated | Reports verified | Worst latency | Observed |
| --- | --- | --- | --- | --- | --- | --- |
| The documented order, then the clients, admin last. Before both fixes | 42 | 44 | 0 | 7 of 7 | 3.9 s | Mailbox, moderation and entry restarted in 0.7, 0.9 and 1.4 s. All 3 clients then had live sessions |
| The same, admin first. After both fixes | 43 | 44 | 0 | 7 of 7 | 3.8 s | Those restarts took 0.9, 1.0 and 1.6 s. 3 live sessions |
| Rolling: entry, moderation, mailbox. Before the first fix | 25 | 26 | 0 | 4 of 4 | 2.7 s | Every mixed group was ready. Old moderation replicas stopped at a version 2 command, 12 times |
| The same, after that fix | 39 | 40 | 0 | 6 of 6 | 14.6 s | Each mixed group named its cause. Delivery paused for 15.6, 8.1 and 7.6 s, from the second node of a group to its third |

The exported evidence of every direct message verified afterwards.

## Mixed replicas

The first rolling run looks best, and is the unsafe one. A new mailbox leader opens a round with a padding level that an old replica ignores, so they
store different dummy hints. Whoever gets both indexes finds the real hints in their intersection. That run's databases were equal, because
the fault needs a new leader with an old follower. With that for 12 s, **50 stored indexes differed** between the control replicas, while every node was ready and every message arrived.
After the fix, the same sequence left the control replicas unready until the last was upgraded, and their databases equal.

| Option | Result |
| --- | --- |
| A note | The manual's own rolling restart breaks it, without an error |
| A version field in each Raft message | Release 1 ignores unknown fields, so only one side would refuse |
| Negotiate, and write old commands until all replicas are new | No pause, but code only for old programs, to save 2 s |
| **The version in the message's group name** | Release 1 refuses an unknown name, so both sides refuse. To Raft it is a partition |

## Mixed clients

The first run upgraded the group's admin last, and so hid a loss. With the admin first, its client moved the group to guarded mailboxes at
once. Old clients applied that change without its guard. Posts were then delivered but not seen, in both directions, **also after the old
client's upgrade**, because it had not stored the guard. "Upgrade a group's clients together" is not something that members can do.

Now a group stays unguarded until the admin has read an author proof from every other member. An upgraded client repeats its announcement, which has that proof, instead of waiting up to 15 days. The cost: one silent member keeps the group
as open to floods as it was in release 1. A repair after the upgrade would still have split the group until then.

With that fix and the admin first, all posts arrived between the old and the upgraded members, also after an addition and a removal. Only the added,
upgraded member did not see the old clients' posts, which have no proof. It saw their later posts once they had upgraded.

An old client that accepts an upgraded member's request cannot prove its key, so its messages are not shown. Accepting them would restore the
impersonation that the proofs prevent, so that remains. In the rehearsal, the conversation worked once the old client had upgraded and
the other member had written again.

## One procedure for three releases

The manual had a section for each release, and the newest said that mixed versions had not been tested under load. `scripts/rehearse-upgrade` now takes the steps from any release's binaries.
It runs 24 node processes from six operators' directories, with epochs of 80 s. The load is 200 members of the old `hush-bench`, at 20 messages a second until the entry's step,
and three streams of texts from real old profiles through all steps. Other profiles hold an unread text, a queued text, a pending request, a group, a backup and an open report.
Afterwards it checks those, and then a photo, an edit of an old post, a reaction, a poll and a description, each with its report, and a pin, a claim, an inviter, a timed suspension and an appeal.
WebSockets are checked only up to their handshake. Each row is one run, on a 32-core machine with other load.

| From | Restart of mailbox, moderation, entry | Old benchmark: read, verdicts | Its p50 and p99 | Its live reads | Real profiles' texts, each once and in order |
| --- | --- | --- | --- | --- | --- |
| 87aa122, before the fix of the shares, which it does not use | 1.6, 1.2, 1.1 s | 1,796 of 1,796, 35 of 35 | 1.16, 2.64 s | None exist | 159 of 159 |
| 242e042 | 1.2, 1.0, 1.2 s | The same | 0.48, 1.19 s | 100% | 159 of 159 |
| 53978871 | 1.2, 1.3, 1.0 s | The same | 0.47, 1.02 s | 100% | 159 of 159 |
| 53978871, with windows refused | 1.4, 1.2, 1.0 s | The same | 1.71, 4.46 s | 36% | 162 of 162 |
| 53978871, with windows accepted and trimmed | 1.2, 0.9, 1.0 s | The same | 3.17, 4.20 s | 34% | 162 of 162 |

No stored data was lost in any run. The faults were all between programs of two releases: [live reads ended](bugs/shares-for-earlier-front.md) with the first upgraded share hop,
and [new clients accepted old servers](bugs/earlier-server-ignores-fields.md). Both runs without live reads had no violation, so the script now also requires the share of live reads.

The rehearsal has no burst. From the code, an old front refuses a broadcast segment of over 512 rows, which an upgraded shard can send, and its members then read that round through the mix.
