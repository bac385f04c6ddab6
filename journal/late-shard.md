# One late entry shard

## Problem

A round waits for every entry shard in its plan. In [the alert](alert.md#what-stands-in-the-way), a shard with two starved replicas therefore delayed every member.
But a committed round must store every write that has a receipt for it, so a round cannot simply leave a late shard behind.

## Most of the delay was not necessary

A shard needs one commit after the close, and two slow replicas make that one slow round trip. In package `failover`, with four shards and otherwise about [this model](site-recovery.md#the-model), the round waited for up to six:

- An outlier needed two fast peers. So a slow replica kept the leadership, and both kept their lanes' tasks.
- The seal's waits for the other replicas' admissions are multiples of the shard's own commit time, which is right only if the whole network is slow.
- Once a decision is late, the next rounds open late. Their openings, admissions and seals then commit in series after the close, which keeps them late.

**Change.** Each replica also samples the next shard's replica with the same index, which has the same work and is in the same site. That node stands in for its slower peer, so both slow replicas are outliers, and the fast one leads and runs all three lanes.
They keep their members unless their lag is 300 ms or more, because the third replica may not carry three times its load. A slow replica also seals its reads without waiting for the write round's seal, which it learns of late.

| Added to each round trip of two replicas | Last seal after the close, ms: before | After | Median text, s: before | After |
| --- | --- | --- | --- | --- |
| Nothing | 29 | 29 | 3.1 | 3.1 |
| 100 ms | 229 | 126 | 3.4 to 3.6 | 3.1 to 3.4 |
| 200 ms | 1,010 to 1,450, and 1 round in 15 skipped | 226 | 4.2 to 5.7 | 3.4 to 3.7 |
| 400 ms | 1,940 to 2,960, and half skipped | 426 | 6.2 to 9.1 | 3.6 to 3.8 |

Each row is one run. The medians are those of single seconds, from 7 s after the fault's start, and include the slow shard's members. The slow replicas were outliers after 1.2 to 2 s, and the rounds of those seconds are as late as before.
Without the ejection, the last row still skipped 3 rounds in 8. With an ejection from 200 ms, the third row's p99 around the start was 12.7 s in place of 7.6, because the seal waits for the members who move.
The reads' own change took hop 1 of a read round from 465 to 363 ms in the third row, and from 265 to 222 in the second. The cost is a third call in each sample of a shard's replica, about 1.25 a second.

## Why no round leaves a shard behind

A receipt says that a quorum has synced the submission, and that its round includes it or does not commit. So once a shard may have signed one receipt, only its seal or an abort can end the round.

| Option | Why not |
| --- | --- |
| Proceed if the shard has provably signed no receipt | Only a commit of that shard proves it, and that commit could have been the seal. A shard with members signs receipts during the last third of every round anyway |
| Move its writes to one of the next two rounds | An onion's keys and its tag are bound to the round, so only the member can build it again. That is a retry, and the receipt's round would have committed without the write |
| Mix the late shard's onions separately | Their anonymity set is then one shard's members, at the entry's choice. A hop would bind two inputs for one round, against I4, and the round would be partial |
| Sign receipts only after hop 1's control group has bound the lane, and bind a late lane as omitted | This is safe, and the only option that hides an election. But every receipt then waits for the close, up to 230 ms longer, and members detect a silent replica by its receipts. Every round gets back the commit that [the seal replaced](forward-pass.md). Hosts stall for 100 ms, so the timeout must be about 300 ms, which saves 0.2 s of an election's 0.5. A shard that stays slow would have no service at all |
| Omit a slow shard from two plans in three | It is safe, because a shard without a plan signs nothing. But decisions are in order, so a round that is 1.3 s late still delays the next two by 0.8 and 0.3 s, and that shard's members lose two thirds of their slots |
| The slow shard closes earlier, and its members send earlier | Safe, and not built. A round opens only 500 ms before its close, and members accept a lead of 125 ms, which bounds the gain. The read lanes would be as late as before |

These were judged on paper.

## What stands in the way

- One commit of the slowest shard is on every round's path, and so is an election: about 0.5 s, in one or two rounds.
- A shard with three slow replicas, or a network with one shard, has no faster node to move work to. Two slow disks are not detected, because the leader does not matter then.
- A shard that loses its quorum stops all rounds until they abort, after 4 s.
