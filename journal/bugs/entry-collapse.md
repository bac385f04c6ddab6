# An overloaded entry admitted nothing

**Found by** models that measured the network past its peak. A model that fixed server bugs reproduced it.

**Symptom.** With 8,000 members and 200 messages/s, the three entry nodes were confined to one core, which three busy loops shared for the first 30 s. For minutes after that, rounds kept committing, but almost no member got a receipt, and the slot allowance stayed at its maximum. Submissions were read over 10 s late.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A submission that was read over a round late was no demand, and the empty rounds were quick | It is demand. If most are late, their mean lateness adds to the round's delay |
| Each stale submission and its ping got their own writes, so a backlog cost as much as timely work | The answers to one read share a write |
| A round was released before its replies timed out, so the governor got no sample of the slowest rounds | A round is reported 2.5 s after its decision at the latest |
| A throttled shard refused submissions at the close, [before a slow plan arrived](late-rounds-admit-nothing.md) | It holds them for the plan's measured delay |
| Starved replicas lost their leader and disconnected everyone. Handshakes then took 75% of the CPU time, and Raft starved again | At most 16 handshakes wait for a core. Others wait for up to 5 s, the newest first |
| Reads came in bursts, and a round with few lifted the allowance | After late reads, the demand is at least the mean of 16 rounds |
| One quick round ended the throttling and left the rest to the quota, whose refusals cost this entry about as much as admissions | After late reads, a reduced allowance rises by a sixteenth in each round |

Each row is one run on real processes, on a shared machine, and adds to the one above. The rates follow the end of the busy loops.

| Fixes | Receipts/s | Reads/s |
| --- | --- | --- |
| The fourth alone | 145, falling to 0 | 3, falling to 0 |
| The first four, at a load average of 95 | 0 | 0 |
| The first five | About 1,400. The allowance swung between 3 and its maximum | 170 |
| The first six | About 1,200, with the same swings | 150 |
| All | About 2,700, from the first 10 s on | 240, which includes the backlog |

With ten busy loops and a load average of 100, every member was disconnected. They were back 40 s after the loops ended, and the reads passed 200 a second after 60 s.

With the clients of the last release, and three cores after the loops, all 16,000 submissions a second were admitted again after 40 s.

**Failed attempts.** The first fix alone lowered the allowance, but gave no receipt in 90 s. Closing connections with a backlog was worse, because of the handshakes. Bounding those too, oldest first, admitted 41 onions in 100 s.

**A regression of the fix**, found by a model that tested it: after 3 s of packet loss between the members and the entry, one burst of late reads throttled an idle network for 13 to 15 s. Late reads now count only if 5 of 16 rounds have them. With that and [the lead for slow uplinks](slow-uplink-never-admitted.md), the table's run gave about 2,300 receipts/s from 10 s after the loops, at a load average of 100.

**Cost.** After such an overload, the allowance takes up to 35 s to return to a slot per round, and 60 s to its maximum. Members who make up most of the submissions at half of the replicas can throttle the network by sending late.
No message or stored format changed.

**Test.** `internal/role/entry/read_backlog_test.go` has one for each fix but the fourth, in virtual time. CI has no run with 8,000 members.
