# Carrying the full burst

## Problem

The first runs on [real machines](real-machines.md) sustained 15% of the burst, at a p99 of 7.7 s. Every figure here is from one run.

## What the test network can do

A probe fetched 4 MB twice a second, between four-core machines.

| Source | Time, over five pairs of machines |
| --- | --- |
| One peer, 1 connection | 22 to 122 ms |
| One peer, 4 connections | 13 to 86 ms |
| One peer, 16 connections | 11 to 47 ms |
| Five peers | 15 to 18 ms |

With 25 machines sending at once, each received 106 to 292 MB/s and used 1.5 cores for it. A third or fourth core added no bandwidth. So workers have two cores, and there are many of them.

## Rehearsals

These had 500 ms rounds, `commitment_batch` 1 and 20,000 members, unless stated. Times are means from the round's close.

| Change | Decision | Replies | Send to read p99 |
| --- | --- | --- | --- |
| P = 5, four-core machines, BBR | 0.86 s | 2.10 s | 6.6 s |
| CUBIC, and no slow start after idle | 1.36 s | 2.85 s | 8.9 s |
| Also a send buffer of 200 KB and a receive buffer of 2 MB | 0.80 s | 1.55 s | 5.0 s |
| The same with 10,000 members | 0.41 s | 0.77 s | 3.5 s |
| P = 10 on two-core machines, and [transfers over 8 peers](mix-data-path.md) | 0.42 s | 0.78 s | 3.4 s |

Workers used 0.3 cores, and time was proportional to the bytes for each worker. CUBIC alone was a wrong guess: bursts of several MB to one peer overflowed a queue in the tunnel, and one connection retransmitted 6% of its bytes. The small send buffer ended most of that. Spreading a transfer over 8 peers gained far less than the probe suggested.

## The first run at full size

363 servers and 50 generators ran the burst for 5 minutes: 7,972 messages/s, p50 2.7 s, p99 6.7 s.

| 30 s around | p99 |
| --- | --- |
| No fault (four windows; the last has 46 machines down) | 4.9, 5.4, 4.3 and 4.2 s |
| An entry replica cut off | 4.4 s |
| A worker's power loss, and an unrelated stall 12 s later | 6.2 s |
| A mailbox replica paused | 4.1 s |
| 46 machines cut off, one of each group | 7.5 s |

No answer was wrong. But the checker counted 1,280 violations: messages of members over their slot rate that were still queued when the drain of 2 minutes ended. The busiest member ends the run with about 3,000 queued messages and has 16 slots per second, so that drain could not have sufficed. It is now 5 minutes.

| Observation | Cause | Change |
| --- | --- | --- |
| Many rounds were late by 200 ms or a multiple | Presumably TCP's minimum retransmission timeout: a round has about 25,000 fetches, and waits for the last | `tcp_rto_min_us` of 30 ms |
| The loss of 46 machines delayed rounds by 4.5 s, and 6 were skipped | Each stage discovered its own failed node in turn | [Failure detection in parallel](failure-detection.md) |
| With 200,000 members, the exit finished after 0.53 s, but the decision took 1.33 s | Members who connected or failed over fetched their missing indexes from the mailbox control group. A fetch that took over a round left the member behind again | The entry replays 16 rounds from memory, and index lookups get half of a control replica's cores |

These went in together, so their separate gains on real machines are unknown.

## The second set of runs

docs/scaling.md has runs A, B and C. The mean decision time did not change (0.58 s), so the shorter retransmission timeout gained nothing that could be seen. The loss of a machine in each group went from 7.5 s to 5.2 s, although that was a partition and this a pause. With 200,000 members, the mailbox control group used 0.2 cores instead of 1.0.

Run A slowed down after 170 s. Afterwards, one entry replica's proposals had a mean of 618 ms, against about 50 ms elsewhere, and its lane was sealed 1.2 s late. Its host had taken 370 s of its CPU time, and 272 s of another replica's in the same shard; a typical machine lost 50 s. Three more runs had those machines:

| Run | Result |
| --- | --- |
| 100%, 20 ms between operators | p99 20.2 s, no violation |
| The same with the slowest replica stopped | p99 9.6 s, no violation |
| 200% | About a quarter of the offered onions; stopped, and not checked |

Starting these during run A's drain was a mistake: the governor slows boosted members first, and 71 of their messages missed the drain timeout.

A slow entry replica was not hedged. [Slow nodes](slow-replica.md) has the fix.

## Four times the machines

The first comparison, of 95 and 357 servers, did not saturate the smaller network, and so proved nothing. docs/scaling.md now has 21 and 84 one-core machines, each driven past its peak.

No server used over 0.3 cores, while receipts took up to 0.26 s on average. The tunnel shares each machine's only core, so its cost for each member's packets is the likely limit.
The larger network saturates at a lower load for each machine. It has 12 lanes to wait for, and its hop 1 exchange took 91 ms against 20 at the lowest load.

## Why 3 s is out of reach on this network

Slot queueing gives 1.87 s, and the client's lead 0.17 s. That leaves 0.96 s, which the replies alone take. The index would also have to make the next round, which needs a decision within about 0.3 s; an empty round at P = 48 takes 0.24 s, and a full one 0.58 s. Fewer workers move more bytes each, and more workers raise the empty round's cost. It needs links several times as fast.

## Rejected on paper

| Option | Why not |
| --- | --- |
| The next hop fetches straight from the Peel tasks, which halves the transfers | It would learn each onion's input partition |
| Cover slots read the busiest mailboxes ahead of the index, which saves a round | The exit would see that polling stop when the entry sees the member leave |
| One slot carries a write and a read | The exit would link the two addresses |

## The figures before live reads

These runs read through the mix, had one-fragment messages, and left out about 50 members who were over their slot rate.

### Test machines

The machines were virtual, with AMD EPYC cores on shared hosts and 4 GiB per core. Their network ran through tunnels on their own cores, with round trips of 2 to 5 ms and 100 to 290 MB/s for each machine. Speeds vary between runs and between machines.

| Role | Machines | Cores each |
| --- | --- | --- |
| Entry shards | 28 × 3 (run A), or 26 × 3 | 3 |
| Mix workers, P = 48 | 5 × 48 | 2 |
| Mailbox shards | 6 × 3 | 3 |
| Control groups; moderation | 6 × 3; 3 | 2; 6 |
| Load generators | 50 | 4 |

```sh
hush cluster provision --dir network --hosts-file hosts --dedicated-control --expose-admin --max-round-size 450000 \
  --entry-shards 28 --extra-workers 48 --partitions 48 --mailbox-shards 6 --active-members 400000
# On each machine. The small send buffer keeps bursts within these tunnels' queues.
sysctl -w net.ipv4.tcp_congestion_control=cubic net.ipv4.tcp_slow_start_after_idle=0 net.ipv4.tcp_rto_min_us=30000 \
  net.ipv4.tcp_wmem='4096 131072 200000' net.ipv4.tcp_rmem='4096 2000000 33554432'
hush cluster start --dir network --host "$HOST" --state-dir /srv/hush --bootstrap   # on each server
hush-bench certify --dir network --count 58000 --connections 16                     # on each generator
hush-bench run workloads/burst.toml --dir network --slice "$I" --slices 50 --start-at "$START" --history "$I.zst"
hush-bench summarize --fault-at 66s,126s ./*.zst
```

### The full burst

Run A had 3 million certified members. Its host starved three entry machines of CPU, two of them in one shard. Runs B and C used the same machines without those and three others, and certified only their own members. No round aborted in any.

| | Run A | Run B | Run C |
| --- | --- | --- | --- |
| Duration | 300 s | 60 s | 90 s |
| Round trip between operators | 2 to 5 ms | 2 to 5 ms | 20 ms |
| Messages/s; onions/s | 7,925; 197,000 | 7,899; 208,000 | 7,855; 207,000 |
| Send to read p50, p99, whole run with its faults | 2.8 s, 7.9 s | 2.7 s, 4.8 s | 3.0 s, 5.8 s |
| Verdict p99, whole run | 8.3 s | 5.6 s | 7.1 s |
| Receipt p99, whole run | 299 ms | 271 ms | 259 ms |
| **Send to read p99 in the 30 s around:** | | | |
| No injected fault | 3.8, 4.1, 4.0 and 19.4 s | 3.9 s | 4.4 s |
| One entry replica, cut off (A) or paused (C) | 4.1 s | | 4.3 s |
| One worker's power loss | 4.0 s | | |
| One mailbox replica paused | 9.6 s | | |
| One machine of every Raft group and one worker of each hop (44 to 46 machines), cut off (A) or paused | 9.7 s | 5.2 s | 6.4 s |
| Those machines staying down | 4.4 s | | |
| Messages checked | 1,948,729 | 437,945 | 638,772 |
| Wrong answers | 0 | 0 | 0 |
| Missing answers at the drain timeout | 71 | 0 | 0 |

Run A was slow from about 170 s to 260 s, which covers its three highest figures. The starved machines are the likely cause: these runs predate the [handling of slow nodes](slow-replica.md). Its 71 missing answers are messages of members over their slot rate, still queued after 5 minutes in which other runs overloaded the network. The checker counts them as violations.

### Throughput against machines

![Onions per second against server machines](scaling.svg)

Two networks of one-core machines ran `quarter-burst.toml` for 20 s at each load, without skew or flood, at 0.08 messages/s for each member. No run had a violation.
The smaller had `--partitions 3`, and the larger `--entry-shards 4 --extra-workers 9 --partitions 12 --mailbox-shards 4`. Each p99 is that of the slowest generator.

| Members: 21 servers; 84 | 21 servers: onions/s, send to read p99 | 84 servers |
| --- | --- | --- |
| 1,500; 6,000 | 2,978, 2.4 s | 11,916, 3.3 s |
| 1,750; 7,000 | 3,428, 2.9 s | 13,606, 4.7 s |
| 2,000; 8,000 | 4,016, 2.7 s | 13,658, 7.7 s |
| 2,500; 10,000 | 4,675, 4.6 s | 10,250, 9.3 s |
| 4,000; 16,000 | 3,239, 12.0 s | 6,901, 35.9 s |

Four times the machines give **2.9 times the peak**, and 3.4 times the highest load of which 95% is carried. The target is 3.2. The rows past the peak predate the [delay of throttled members' indexes](../docs/entry.md#indexes).

The highest sustained rate is **208,000 onions/s with 7,900 messages/s**, in run B, against a target of twice that. With 200,000 members, those 357 servers saturated at about 184,000 onions/s; that figure is extrapolated from one generator, and no load between was tried.

The limits, in order:

1. **The entry.** Each member costs it about four packets a round, and a round waits for every lane. At twice the burst, hop 1 alone takes 0.9 s, and rounds are skipped.
2. **Transfers in series.** A shuffle cannot release an onion before it has all of them, so a round has nine transfers in each direction, here of 30 to 60 ms each. The decision takes 0.58 s and the replies 0.95 s. Every index therefore misses the next round. Slot queueing alone gives a p99 of 1.87 s.
3. **The exchange.** It has P² fetches at each hop, and `3 × entry shards × P` at hop 1. An empty round takes 0.24 s at P = 48, so more machines cannot replace faster links.

A run on 1,000 one-core machines has not been made with this version. The [journal](real-machines.md) has one with an earlier version.
