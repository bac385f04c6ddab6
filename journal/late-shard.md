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

A seal's waits no longer grow with the commit time while a replica of its shard is an outlier. Before that, 4 of 9 runs of the test with 200 ms waited 540 ms in place of 196, for a slow replica's empty lane.

## A shard without a fast quorum

At full size, the loss of a site then left one shard with a healthy replica and one whose host withheld 60% of its CPU time. Its seals were 0.7 to 2.2 s late, even in throttled rounds of a tenth of the size, and 16 to 63% of all members' writes were refused.
No move of work helps there, because the healthy replica cannot serve 13,000 phones either.

**Change.** A shard that a plan omits signs no receipt for that round, which is how a silent shard was already treated. The opener now also omits one that has sealed over 1 s after the median shard twice within 10 s: for 2 s, and then for 4 s at a time.
One late seal, as in an election, has no effect. Between omissions the shard has about three rounds, which everybody waits for. So its members keep about a quarter of their write slots, and all of their pages.

On real processes, with 2,400 members on `low` in 8 shards, and 350 ms added to each sync of one shard's three replicas for 25 of 45 s. Every delivery counts, those of the slow shard too. The machine's load average was 50 to 90.

| Build, alternating on three seeds | Send to read: p50, s | p99 | Maximum | Submissions refused, % |
| --- | --- | --- | --- | --- |
| Before | 3.1, 2.9, 2.9 | 9.6, 9.8, 10.2 | 18, 15, 14 | 13.5, 10.7, 12.5 |
| With the omission | 2.2, 2.2, 2.2 | 7.1, 9.2, 7.1 | 14, 21, 12 | 5.5, 10.9, 5.7 |

- **The first version kept omitting a shard that had recovered,** for over 12 s. Its waits followed commit times from before, and an omitted shard measures none. An omission now discards them.
- **The slow shard's members pay.** In the model, with a threshold of 750 ms and 300 ms between a shard's replicas, the median fell from 5.1 to 4.0 s, but the p99 rose from 9.0 to 14.7 s. The threshold was raised to 1 s for that reason.
- In another run at full size without the omission, that shard was 1.2 to 1.8 s late at times, and 0.5 to 1.1 s in between, which still skipped a fifth of the rounds. So half of the threshold renews an omission. The table predates that.
- With 600 ms between its replicas, the shard's elections fail for seconds at a time. One run with the omission then had a gap of 10.5 s, and one without it 4.4 s. Omission cannot end the rounds that already have the shard.
- **At full size, it did not bring the loss of a site near its target.** In one run on those machines, the shard was first omitted 12 s after the loss, because one of its stalls took over 4 s, and a seal counts only once it is reported.
  From 16 s on, the last seals were mostly under 0.3 s after the median. But starved workers, which no longer had spares, kept the rounds at 2 to 3 s, and the p99 was 53 s, against 41 s in the run before. The hosts' noise differed, so neither run shows a gain or a loss.
- **Privacy.** A round without a shard has an anonymity set that is smaller by that shard, and the plan shows which. The exit could test whether a busy mailbox pauses in those rounds, as it could already during a shard's outage.
  So at most a quarter of the shards, or one of at least three, are omitted.

## Why no round leaves a shard of its plan behind

A receipt says that a quorum has synced the submission, and that its round includes it or does not commit. So once a shard may have signed one receipt, only its seal or an abort can end the round.

| Option | Why not |
| --- | --- |
| Proceed if the shard has provably signed no receipt | Only a commit of that shard proves it, and that commit could have been the seal. A shard with members signs receipts during the last third of every round anyway |
| Move its writes to one of the next two rounds | An onion's keys and its tag are bound to the round, so only the member can build it again. That is a retry, and the receipt's round would have committed without the write |
| Mix the late shard's onions separately | Their anonymity set is then one shard's members, at the entry's choice. A hop would bind two inputs for one round, against I4, and the round would be partial |
| Sign receipts only after hop 1's control group has bound the lane, and bind a late lane as omitted | This is safe, and the only option that hides an election. But every receipt then waits for the close, up to 230 ms longer, and members detect a silent replica by its receipts. Every round gets back the commit that [the seal replaced](forward-pass.md). Hosts stall for 100 ms, so the timeout must be about 300 ms, which saves 0.2 s of an election's 0.5. A shard that stays slow would have no service at all |
| Omit a slow shard from two plans in three, evenly | Decisions are in order, so a round that is 1.3 s late still delays the next two by 0.8 and 0.3 s. Its rounds are therefore consecutive |
| The slow shard closes earlier, and its members send earlier | Safe, and not built. A round opens only 500 ms before its close, and members accept a lead of 125 ms, which bounds the gain. The read lanes would be as late as before |

These were judged on paper.

## What stands in the way

- One commit of the slowest shard is on every round's path, and so is an election: about 0.5 s, in one or two rounds.
- A shard that is less than 1 s late and has no fast replica delays everybody by that much, as does any late shard in a network of one or two. A starved replica's read lane delays the read rounds even while its shard is omitted.
- A shard that loses its quorum stops all rounds until they abort, after 4 s.
