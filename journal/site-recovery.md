# The 15 s after the loss of a site

## Problem

At full size, commit 4d3d27e5 lost the site with all leaders without an aborted round, and its longest gap was 2.5 s. Yet deliveries were low for 15 s, and the p99 in the 30 s around the loss was 29 s, against a target of 8.
The first guesses were that committed rounds, which are mixed again for their replies, delay the undecided ones, and that phones are slow to leave a silent replica. Both were small.

## The model

It is package `failover` in virtual time, with a temporary patch: 3 sites 6 ms apart, 12 workers in each hop with P = 10, and 120 members on `low` who are 90 ms away and each send a text every 4.1 s.
Each worker has two cores, of which a round of writes and reads takes 490 ms in all. That is a quarter more than the 0.8 cores of [the alert](alert.md), so that 8 workers are 60% busy. Its rounds are too small for the governor and the read capacity to act.
The fault follows a close by 120, 260 and 400 ms. The figures cover about 290 texts, sent from 4 s before it to 6 s after it. Without a fault, the median is about 3.2 s.

| Build | Mean, s | p90 | p99 | Longest gap |
| --- | --- | --- | --- | --- |
| Before | 4.40, 4.27, 4.49 | 6.2, 5.8, 6.0 | 9.5, 8.7, 9.2 | 1.9, 1.7, 1.9 |
| Read rounds fail at once | 4.33, 4.41, 4.06 | 5.5, 5.9, 5.5 | 8.5, 7.3, 7.7 | 1.3, 1.9, 2.0 |
| And undecided rounds go first | 4.14, 4.29, 4.27 | 5.1, 5.5, 5.5 | 6.0, 7.8, 8.8 | 1.8, 1.7, 1.7 |

**The order of rounds gains nothing that these runs can tell from noise.** At a failure, about 1.2 rounds are committed and lack replies. On average they need a third of the tasks of half of the hops, which is a fifth of one round's work, beside three undecided rounds.

## Causes

The last four are from a second run at full size, of 95ca4d6d, whose metrics and step times were kept.

| Cause | Evidence | Change |
| --- | --- | --- |
| The two or three read rounds in flight always fail, because a shuffle that must be repeated needs a lost lane. It waited 3 s for that lane, in case the suspicion was false | They ended after 4.1 to 4.5 s in the model, and 5.0 to 5.3 s at full size. Each phone's read of those rounds waited, and the planner took them for an overload | A lane in a site that is down is not awaited: 1.3 to 1.6 s |
| The new planner started with the initial read capacity | 8,192 pages, cut to 6,144, of a demand of 25,700. It grew by 6% a round, so pages were refused for 14 s. **These are the 15 s** | Part of the work on overload |
| The uploads that had been refused came back together, on 11 workers | Rounds of 5,300 chunks, or 80 MB, beside 57 MB of writes. Decisions took 1.1 to 2.2 s, and three rounds were skipped. The site's return at that time was a coincidence | The same |
| The leadership then returned, and its planner cut the capacity from the few lanes that joined | From 51,500 to 1,024 pages | The same |
| Two skipped rounds in a row made every phone probe each of its groups | Five times the usual reads, while one generator's phones showed 35 messages in 2 s in place of 600 | [No probe](bugs/skipped-rounds-probe-every-group.md) |

## A phone's own failover

On `low`, an answer may wait for 1 s, so a phone pings after at most 1.2 s of silence, leaves 0.5 s later, and needs three round trips to reconnect. That is about 2 s, by computation, during most of which the servers deliver nothing either.
At full size, the other two replicas had all members within 3 s. A new replica gives the same receipts, and the replies of the last 1.5 s. Older ones, and all pages, are asked for again. In the model, the slowest text sent in the 3 s after the fault took 5.5 s, against 3.9 s later.
It was not changed: earlier pings or a standby connection cost a phone's data all month, to save under 1 s in a rare event.

## Rejected

| Option | Result |
| --- | --- |
| The oldest round first, whether or not it is decided | Worse than no order, with workers that were 75% busy after the loss: means of 5.84 and 5.84 s, against 5.42 and 5.36, and 5.42 and 5.16 with decided rounds last. It prefers exactly the repeated rounds |
| Workers follow the decisions | On paper: 90 more streams from the mailbox tier's control group, at the moment at which the entry waits for its own |
| The entry does not serve a committed round again | On paper: the failover of one replica needs the same request, and must give the same replies |
| A shorter wait for any suspected lane | One node is suspected falsely under load, and a failed round then adds to that load. A whole site is not |

## What stands in the way

- **The target of 8 s was not reached at full size.** Three later runs had hosts that withheld 35 to 60% of the CPU time from several machines, and a p99 of 40 to 53 s around the loss. Commit 4d3d27e5 had 41 s there.
  With a site down, a starved machine has no spare, and [its shard needs it for each commit](late-shard.md#a-shard-without-a-fast-quorum).
- Half of a phone's reads use write slots, and the repeated replies of a committed round now come last: after up to 4.0 s in place of 2.9, with those busy workers.
- The rounds that were planned before the loss keep their P, so a third of their workers have two tasks. With workers that are 75% busy afterwards, that backlog took 8 s to drain. Only spare capacity removes it.
- A member who sends at its whole slot rate never recovers from an outage. After the restart of every server, 26 such writers of one generator held 20,000 deliveries until the load ended.
