# The time that a failure costs

## Problem

On 138 machines in three sites, with 15,000 members, cutting off the first site stopped delivery for 4.4 s. The target is 3 s. The elections took 0.5 s.
Then three of hop 1's five Shuffle tasks waited for 2 s, and later one of hop 4's Unshuffle tasks did. Smaller runs on one machine had shown gaps of under 2 s.

## Reproducing it

| Option | Result |
| --- | --- |
| The emulator, with 108 processes and 600 members | Useless on a machine with a load average of 260: 18 of 123 rounds committed |
| All nodes and 32 clients in one `testing/synctest` bubble, on an in-memory network | Chosen. The load of the machine has no effect, and 30 virtual seconds take about 40 s of one core |

It shows timeouts and round trips, and neither bandwidth nor CPU. Runs still differ by up to 0.3 s, with the random choices of members and nodes.

At first the old code passed there too. It failed once a host's first connection to another took 120 ms longer, as it does on the machines' overlay network.

## Causes

The figures are what the slowest text or the longest gap lost against a run without a fault, from one run of each build of `internal/bench/failover`.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A standby worker dials many peers at once. Three slow first answers meant overload, which switched off background probes and site detection for 5 s. So its fetches from the dead site waited for the straggler gate's 2 s | Overload only lengthens timeouts, a first answer is no evidence of it, and every node hears from each other site every 200 ms | Gap +2.73 s | +1.16 s |
| The standby site set up its routes and connections one stage after another | Its nodes connect to each other in advance | Gap +1.16 s | +0.78 s |
| A returned site took the leaderships two rounds before its workers got rounds, while members were submitting. Each hop of those rounds took 112 ms instead of 62 | It takes them just after the seal of its first round | Latency +0.73 s | +0.11 s |
| Within one site, the successors of a hop's leader split the vote | They campaign in a fixed order, as between sites | Latency +0.75 s | +0.35 s |
| A returned front had seen both other sites fall silent, and ranked them no higher than its own site's replicas, which were behind. On the machines its segments were up to 1.7 s late | A node's request to be avoided outweighs the caller's inference | Not reproduced | |
| The seal waited until the last admissions had committed, although it follows them in the log | It counts those that the log has received | On paper: one commit, 40 ms between sites | |

The pause of background probes had halved the extra fetches under [severe overload](failure-detection.md#overload), before overload also lengthened the timeouts. That comparison was not repeated.

## One silent machine

Two runs with P = 5 and 8 ms round trips. The first had no delay for new routes. The slowest text without a fault took 0.78 and 0.85 s.

| Machine | Added latency, s | Added gap, s |
| --- | --- | --- |
| A worker that also serves shares | 0.50, 0.54 | 0.56, 0.71 |
| An entry shard's leader | 0.51, 0.46 | 0.53, 0.58 |
| An entry shard's follower | 0.38, 0.35 | 0.37, 0.38 |
| The entry's control leader | 0.07, 0 | 0, 0 |
| Hop 3's control leader | 0.35, 0.20 | 0.40, 0.35 |
| The mailbox control leader | 0.53, 0.21 | 0.63, 0.34 |
| A mailbox shard's leader | 0.37, 0.53 | 0.25, 0.53 |
| A front that is also a relay | 0.92, 0.81 | 0.32, 0.15 |

Each is one detection or one election. A front's members wait for 1.05 s of silence, because a front sends only once a round.

## Not changed

- The loss of a site 400 ms after a close added 1.5 s to the slowest text, and 0.4 s to the gap. Presumably its front failed with an answer pending.
- After a site's loss, the next site mixes up to four rounds at once. On the machines, the first needed 1.2 s from hop 1 to its segments, against 0.53 s alone. Sending the oldest round first could recover part of that, but the simulation cannot show it.
- Between sites, staging 600 writes took 147 ms, against a round trip of 40 ms. That build sent them as one command, and the pipelined one has not been measured there.

## A leader that is also a publisher

The test failed once, with 1.025 s for a mailbox shard's leader. That leader had also published a range of buckets. The fronts detected its silence and asked another replica, which then fetched rows from it and detected the same silence again,
although its Raft group had already elected a successor. A replica now probes the leader that it has lost. With that node as the leader, the gap grew by 0.67 to 1.00 s in four runs before, and by 0.55 to 0.65 s in six after.

## Detecting one failure once

`internal/bench/failover` failed about once in 45 runs, with 1.2 s for a link that drops large packets and 1.4 s for a silent worker. It runs in virtual time, so load was not the cause:
leaders, routes and members' choices are random. Neither failure recurred in the runs below, but one with 0.84 s and one with 0.90 s for the entry's control leader did, against a limit of 0.8 s. Traces of the worst runs, with the end of every task and the start of every hedge, showed five causes.

| Cause | Change |
| --- | --- |
| A follower that could not connect to its leader was never an outlier, because that needs an answer from both peers. Its lane then waited 0.5 s in every round | It refuses the Sealed stage at once, and counts itself as cut off after 1.5 s |
| Each pair of nodes found a link that drops large packets by itself, 2 s into the first call that needed it. Rounds rotate over the workers, so some pair was still new 10 s later. If the faulty node kept the roster, that named a healthy worker | Each node sends its two peers a padded probe every 2 s. One that reaches neither asks to be avoided, which moves every caller at once |
| The spare of a silent worker needs that worker's Peel output, and detected the silence again | A fetch names the candidates that its caller suspects. The spare probes those at once, and 100 ms of silence confirm the report |
| A link's only measured round trip included its handshake, for up to 10 s. That added 150 ms to the suspicion timeout | A second probe follows the first |
| A member that returned to its preferred front dropped its pending query, and asked for that row again two rounds later. That added 1 s to whatever the fault cost. Members return 6 to 60 s after they connect, so during these tests | The return waits for the answer, and a new connection asks again at once |

| Fault | Added latency before, s | After |
| --- | --- | --- |
| A follower cannot connect to its leader | 0.39 to 0.76 in 15 of 28 runs, and otherwise under 0.06 | At most 0.08 in 12 |
| A worker's link drops large packets | 0.25 to 0.31 in 7 of 28 | At most 0.04 in 12 |
| A worker is silent | 0.48 to 0.82 in 73, and a gap of 0.60 to 0.90 | With the report alone, 0.42 to 0.70 in 12, and a gap of 0.55 to 0.64. With the second probe too, 0.43 to 0.57 in 8, and a gap of 0.56 |

Rejected on paper: letting a spare compute the Peel task itself, which doubles a hop's heaviest work after a false suspicion.

**What remains.** In one of those 73 runs a front got its first members during the fault. Its route of share workers was new, so that route detected the silent worker after the round had, and added 0.43 s for those members.
Such a route still costs its own detection. That the two reported failures were a slow failover and a return to a front together is an inference.
