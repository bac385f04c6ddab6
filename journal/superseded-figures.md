# Superseded figures

These were measured before live reads, sites and the earlier requests of the forward pass. Those changed what a round costs, so the manual no longer
gives them as current. They are kept with their methods, for comparison with later runs.

## Faults, failover and overload

Each row is `hush-bench run workloads/FILE`, with 500 ms rounds. Latency is from send to read. Unmarked rows are of commit 4674ea9, with the servers and the generator together on 7 or 8 cores of a busy 32-core VM; `rollback.toml` shared 14 with two soaks.
Rows marked † predate standby connections and the seal's wait, and had their own 8-core VM unless they say otherwise. Rows marked * also predate the handling of slow nodes, and ran on part of a busy 32-core VM.

| File | Run | Result |
| --- | --- | --- |
| `soak.toml` | Seeds 9130201 to 9130204, in [four variants](final-check.md#runs-of-the-fourth-check) that overloaded their cores | 1,281 faults, 5,595 client restarts, 700,709 messages and 30,712 verdicts: no violation, and no failed message. p99 32 to 214 s |
| `soak.toml` † | Seeds 7410005 to 7410018, in [seven variants](final-check.md#soak-variants) | 9,650 faults, 9,769 client restarts, 5,360,917 messages and 195,988 verdicts: no violation, and no failed message. p99 29 to 132 s |
| `burst.toml` † | 1,600 members and 300 messages/s for 130 s, on 27 one-core servers. Power loss, which drops unsynced writes, hit one entry replica; then all of a mailbox shard, of an entry shard with the control group, and of moderation; then every server, twice | All 31,689 messages and 7,596 verdicts right. 5 rounds aborted |
| `mixed-faults.toml` † | 198 faults and 172 client restarts | 12,164 messages and 8,749 verdicts: no violation, and no failed message. p99 26 s |
| `slow-nodes.toml` | 7 slow links, disks and nodes, for 10 s each | No round aborted, and 2 skipped. In each fault's second half, p99 is 1.7 to 1.9 s, against 1.7 s without one. Over a whole fault it is 1.8 to 5.0 s, and the maximum 5.8 s |
| `simultaneous-failures.toml` * | 16 of 88 nodes at once, three times | No round aborted, and 2 skipped. Maximum 6.6 s |
| `partitions.toml` | 10 partial partitions of 14 s | No round aborted, and 2 skipped. Maximum 5.5 s |
| `rollback.toml` | 3 rollbacks, 3 wipes and 4 clock jumps, each of a whole operator | All 2,153 messages read once, and all 188 reports verified. Maximum 14.2 s |
| | The mailbox tier, one shard, or the control nodes rolled back instead, with 1 s rounds * | It halts each time. The checker finds missing answers and no wrong one |
| `overload.toml` * | 3 times `round_capacity`, for 20 s | p50 1.1 s, p99 3.3 s, maximum 5.4 s. At most 143 MB a node |

The target for one killed or paused node is that no round aborts, and that no message takes over 2 s longer. These are single runs of `failover.toml` at commit 4674ea9, with 5,000 members, 250 messages/s and `warmup="15s"`.
Other clusters used the rest of the VM. The time from send to read includes queueing in the client, so the table has two other measures. `send_to_read_isolated` covers the 22% of messages that wait in no queue.
The time from the first attempt covers all messages, but omits the wait for a slot.

| Cores | Kills and pauses | Rounds skipped | Isolated: minimum, p50, maximum, s | First attempt to read: p50, maximum, s |
| --- | --- | --- | --- | --- |
| 15 | None | 0 | 0.65, 1.00, 1.38 | 0.76, 1.76 |
| | 28, over all replica sets | 0 | 0.65, 1.04, 1.86 | 0.78, 1.85 |
| | 12 of entry nodes, 70 s apart in each shard | 0 | 0.63, 1.02, 2.19 | 0.77, 2.28 |
| | 24 of entry nodes, each 3 s after a recovery | 1 | 0.66, 1.10, 2.43 | 0.82, 2.74 |
| 8 | None | 1 | 0.70, 1.18, 6.42 ‡ | 0.92, 6.63 ‡ |
| | 50, over all replica sets | 0 | 0.68, 1.23, **4.40** | 0.94, **4.52** |
| | 14 of entry nodes, 70 s apart in each shard | 3 | 0.68, 1.29, **7.50** ‡ | 1.03, **8.26** ‡ |
| | 37 of entry nodes, each 3 s after a recovery | 1 | 0.71, 1.68, **5.00** | 1.43, **5.39** |

‡ These two clusters stalled in the same 10 s, presumably because of their host. At the other 13 entry faults, both maxima were **3.4 s**.

No round aborted in those 165 faults. On 15 cores, about half busy, **a single fault meets the target**: by either measure, the slowest message took at most 1.7 s longer than the fastest without a fault.
Entry faults in quick succession, before members have their next [standby](../docs/entry.md#standby-connections), are at the limit. From its first attempt, the slowest message took 2.0 s longer than the median without a fault, and 2.1 s longer than the fastest.
On 8 cores, 70 to 80% busy, **every run with faults misses the target**.

[`hush-bench overload`](../docs/benchmarking.md#overload) offers 3 times the peak for 30 s, with default settings. These are six runs of each cluster, four clusters at a time, on a 32-core AMD EPYC VM without AVX-512. In the order of the rows, `--members` is 1,050, 800, 1,750 and 1,400.
No round aborted, no sampled submission had a receipt without a reply, and no answer was wrong or missing. The bottleneck was idle for 1 to 7% of the overload.

| On one core | Peak, onions/s | Goodput, % of the peak: mean (range) | At equal CPU speed | Rounds until p50 is normal | The same for p90 | Most memory of a node |
| --- | --- | --- | --- | --- | --- | --- |
| Hops 2 to 5 | 3,600 to 5,400 | 86 (**77** to 98) | 82 to 95 | 1 to 5 | 0 to **16** | 335 MB |
| The same, `--max-speed 14000` | 3,300 to 4,000 | 88 (**79** to 91) | 81 to 93 | 0 to **10** | 0 to **20** | 290 MB |
| Hop 1 | 6,400 to 8,200 | 84 (**68** to 95) | 77 to 91 | 0 to 4 | 0 to 3 | 488 MB |
| The same, `--max-speed 14000` | 5,400 to 7,300 | 85 (**79** to 96) | 81 to 97 | 0 to 2 | 1 to 3 | 389 MB |

The targets are 80% and 5 rounds. Each cluster meets them on average, and by p50 so do 18 of the 24 runs. Five **miss** the goodput target and one the recovery target. By p90, six mix-bound runs **miss** the recovery target. The peak comes from an earlier ramp, and [varies with the host](entry-overload.md#why-single-runs-miss).
In a queueing model of 1 to 12 machines in series, goodput is at least 80%, and recovery takes at most 5 rounds. [entry.md](../docs/entry.md#overload) describes the controller.

## Receipt latency

With 400 members, two entry shards and default parameters, p50 is 15 ms and p99 is 40 ms. That is one run, with all 27 nodes and the members on 3 cores of an AMD EPYC VM.

```sh
hush-bench run workloads/failover.toml --set 'random_faults.kinds=[]' --set 'phase=[{duration="1m",rate=20}]'
```

## The mailbox burst without segments

`CGO_ENABLED=0 go test ./internal/role/mailbox -run '^$' -bench Burst -benchtime 40x -segments never`, in three runs on reserved cores of a busy 32-core AMD EPYC VM.

`Burst` sends 8,000 messages and 2,000 reports a second to one shard: 8,000 records and 6,000 reads in each 500 ms round.
Three replicas, control and a stand-in for the exit share one process, 8 cores and one disk. These runs had lookup tasks of 512 items, and took results from each replica in turn.

| | 40 rounds | 270 rounds, one run |
| --- | --- | --- |
| Staging, median | 32 to 38 ms | 29 ms |
| From the exit's output to the signed indexes, median | 53 to 60 ms | 49 ms |
| The same, maximum | 112 to 143 ms | 113 ms |
| From the decision to the last result at the exit, median | 58 to 70 ms | 83 ms |
| The same, maximum | 102 to 123 ms | 266 ms |
| CPU of the whole process | 1.7 to 1.8 cores | 2.0 cores |

## Moderation without priority credentials

On reserved cores of a shared 32-core AMD EPYC machine with AVX-512 IFMA, at a load average of 20 to 95. A join now also costs 0.6 ms of CPU for its credential.

| Measure | Result | Command |
| --- | --- | --- |
| Intake of reports that each open a case, on 8 cores | 14,100 to 14,700/s; 11,900 to 14,300/s over 300,000 | `taskset -c 0-7 go test ./internal/role/moderation -run '^$' -bench Intake -benchtime 40000x` |
| 3 million joins, with 21 nodes and the tool on 16 cores (one run) | 40,300/s. Each replica: 1.9 cores, 690 MB of memory, 220 MB of disk | `hush-bench certify --dir network --count 3000000 --connections 128` |
| At 3 million members: `hush mod status`, `queue`, `cases`, `audit` or `invite`; a restart after every replica was killed | 40 to 70 ms; 2.3 s | `time` of the command; of `hush cluster up --detach` |
| Joins with one connection each, with 21 nodes and the tool on 8 cores (one run) | 1,700/s. The entry spends 1.3 ms on each | `hush-bench certify --dir network --count 10000 --connections 512 --keys-per-connection 1` |

## Clients that read only through the mix

`go test ./client -run '^$' -bench NAME -benchtime 1x`, with real servers and clients in one process, on a shared 32-core AMD EPYC VM.

| Measure | Result | `NAME` |
| --- | --- | --- |
| A post to 1,000 online members, 20 posts | p50 1.1 s, p99 1.9 s | `NetworkGroup` |
| Removal from a group of 500, until all have read a post under the new key | 20 s | `NetworkGroup` |
| 150 direct messages after a day offline, with 100 contacts, 20 groups and a nearly empty index | 9.8 s | `NetworkCatchUp` |
| Median latency of a direct message to that member, and to one with a single contact | 1.0 s and 0.9 s | `NetworkCatchUp` |

## A shard of 400,000 and of 4,000,000 records

`go test ./internal/role/mailbox -run '^$' -bench Storage -benchtime 16x`, in three runs on one reserved core of a busy 32-core AMD EPYC VM. [Another entry](replica-rejoin.md#a-large-shard) has later runs, up to 40,000,000 records.

| Records | 400,000 | 4,000,000 | Ratio |
| --- | --- | --- | --- |
| Realistic read | 12 to 14 µs | 17 to 18 µs | 1.3 to 1.6 |
| Uniformly random read | 23 to 27 µs | 35 to 50 µs | 1.5 to 1.8 |
| Commit of a write | 6.7 to 7.4 µs | 9.4 to 11.3 µs | 1.3 to 1.7 |
| Opening the database alone | 6 to 15 ms | 14 to 21 ms | 1.4 to 2.5 |

## The burst on 850 cores

These runs had 100,000 members on `normal`, who were already connected. They precede the traffic classes, which changed what such a member costs. [The alert](alert.md) has replaced them in the manual.

### What a scaled run stands for

`workloads/burst.toml` is the burst around a meeting. A run at N% multiplies each count and rate below by N%, so each member behaves the same. Round interval, padding, cover traffic, replication and fsync are never scaled.

| At 100% | Stands for |
| --- | --- |
| 100,000 foreground members, and so 200,000 onions/s and 800,000 live queries/s | A quarter of the 400,000 daily active members |
| 8,000 deliveries/s of 20 to 1,500 bytes, with Zipf 0.5 skew. A quarter come from 2,000 quiet groups of 25, and an eighth from 11 lively groups with 4 posts/s | The peak message rate |
| 750 more members, with 2,000 reports/s and 12,000 onions/s | A coordinated flood |

### Method

The machines were virtual, with AMD EPYC cores on shared hosts of varying speed. None was left out, and no `sysctl` was set. Their network ran through tunnels on their own cores, with round trips of about 3 ms.
Each figure is from one run, unless stated. [The journal](live-burst.md) has the commits, and the runs with other layouts.

| Role, at 100% | Machines | Cores each |
| --- | --- | --- |
| Entry shards; fronts | 17 × 3; 27 | 4 |
| Mix workers; share workers | 5 × 31; 3 × 24 | 2 |
| Mailbox shards; control groups | 6 × 3; 6 × 3 | 2 |
| Moderation | 3 | 4 |
| Load generators, which are not counted | 50 | 4 |

```sh
hush cluster provision --dir network --hosts-file hosts --dedicated-control --expose-admin --max-round-size 450000 --active-members 400000 \
  --entry-shards 17 --fronts 27 --extra-workers 31 --partitions 29 --share-workers 24 --mailbox-shards 6
hush cluster start --dir network --host "$HOST" --state-dir /srv/hush --bootstrap   # on each server
hush-bench run workloads/burst.toml --dir network --slice "$I" --slices 50 --start-at "$START" --history "$I.zst" --set 'warmup="20s"'
hush-bench summarize --fault-at 80s,120s,160s,200s,240s,280s ./*.zst
```

Each generator's history was checked by itself, and their latencies were merged, rounded up to 10 ms.

### The full burst

The run lasted 5 minutes, with 2.4 million deliveries and 642,000 verdicts. No round aborted or was skipped, 0.05% of the submissions were refused, and the checker found no violation.

| Measure | Target | Measured | Result |
| --- | --- | --- | --- |
| Send to read p50 | 1.2 s | 1.16 s | Met |
| Send to read p99 | 2.5 s | 2.52 s, and 2.48 s before the first failure | **Missed** |
| The same, for one fragment | 2.0 s | 2.03 s | **Missed** |
| Verdict p99, of 4,659 recipients' reports | 5 s | 5.64 s | **Missed** |
| Close to decision p50 | 0.35 s | 0.57 s | **Missed** |
| Foreground client | 70 MB/hour | 65.9 MB | Met |

A machine failed every 40 s. Those that lost power or were killed stayed down. The longest gap in delivery was 1.5 s.

| Failure | p99 in the 30 s around it (target 3.5 s) |
| --- | --- |
| A mix worker loses power | 2.75 s |
| An entry shard's leader pauses for 10 s | 2.44 s |
| A front is killed | 2.43 s |
| A mailbox shard's leader loses power | 2.45 s |
| A share worker pauses for 10 s | 2.47 s |
| A follower of a hop's control group loses power | 2.59 s |

**Long texts set the p99.** One in a hundred has four fragments, and its last one leaves 1.5 s after its first. They are 71% of the deliveries over 2.5 s.

#### A round against its roofline

A worker has 3,660 onions, or 3.8 MB. These machines move about 230 MB/s each way, peel an onion in 11 µs of one core, and commit in 4 ms. The measured column is from the mean time at which each stage's tasks ended.

| Step | Bound | Roofline, ms | Measured, ms |
| --- | --- | --- | --- |
| Seal, and hop 1's Peel | A wait of 20 ms, a commit, and 2,080 onions | 30 | 39 |
| Four exchanges | 3.8 MB each | 76 | 232 |
| Four transfers between hops, with Peel and the binding | 3,660 onions on two cores | 88 | 197 |
| Staging and decision | Two small transfers and two commits | 14 | 127 |
| **Close to decision** | | **208** | **595** |
| Offer to answer | A share worker's 18 MB | 80 | 130 |

Every step waits for the slowest of up to 51 machines, and a worker's tunnel takes its CPU time from the same two cores. On one large machine, the decision takes [0.27 s](../docs/performance.md#roofline).

### Three sites

These runs are at 25%. The sites and the members are 40 ms apart, with 5 ms of jitter and 0.1% loss. Each site has one replica of each group, and enough workers for a whole round. The first site is cut off for 16 s.

| Measure | Target | 195 servers: 7 entry shards, P = 8, two runs | 168 servers: 4 entry shards, P = 7 |
| --- | --- | --- | --- |
| Send to read p99 before the outage | 3.5 s | 2.67 s, 2.35 s | 2.76 s |
| Submissions refused then | 0.5% | 0.16%, 0.13% | 0.17% |
| Verdict p99 then | 5 s | **6.1 s, 6.0 s** | **6.5 s** |
| p99 in the 30 s around the loss | 6 s | 5.7 s, 5.1 s | **7.9 s** |
| The same around the return | 6 s | 5.5 s, 4.0 s | **7.4 s** |
| Longest gap in delivery | 3 s | **3.6 s, 3.1 s** | 1.6 s |

No run had a violation. Size the entry for the loss of a site: two replicas of each shard then serve all of its members. With workers in all three sites for each round, 108 servers had a p99 of 3.7 s, and 12.5 s around the outage.

### More load and more machines

**Twice the burst is not sustained on 850 cores.** With 16,000 deliveries/s and 400,000 onions/s offered by the same 100,000 members, the network carried 330,000 onions/s for 40 s, at a p99 of 8.6 s. One generator still had 185 answers missing after a drain of 25 s.

Networks of one-core machines ran `burst.toml` without groups, skew or flood, for 20 s at each load. The target for four times the machines is 3.5 times the peak.

| Servers | Layout | Peak, onions/s | Over the best of 21 servers |
| --- | --- | --- | --- |
| 21 | Every role on three machines of each operator | 2,872, and 1,776 on other machines | |
| 84 | Four times the shards and workers | 8,763 | **3.1** |
| 84 | Control groups and fronts on their own machines | 14,811 | 5.2 |

The entry's packets limit each. A run on 1,000 machines has not been made with live reads.

## The alert before the fourth release

The method was that of [the manual](../docs/scaling.md#method), with P as shown. Run A had two mailbox shards, whose machines and control replicas had 4 cores. The latencies of all generators were merged.

Each run had other machines, and the table has at most its first 120 s. *Withheld* is the share of the servers' CPU time that their hosts gave to others at the peak. Times are in seconds.

| Run; commit | Processors; withheld | P | Refused | Open to current p50; p95; p99 | Send to read p50; p99 | A phone's verdict, p99 | Uploads that ended |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Target | | | | 4 at p95; 10 at p99 | 5 at p99 | 5 | |
| A; b44663ec | AVX-512; 5% | 16 | 0.8% | 2.2; **5.0**; 8.0 | 3.9; **17** | **9.7** | 99.9% |
| E; 3d122b3b | AVX-512; 10% | 14 | 23% | 3.6; **17; 34** | 6.6; **36** | **24** | 14% |
| F; 3d122b3b | AVX-512; 11% | 15 | 29% | 3.7; **21; 47** | 7.3; **46** | **30** | 7% |
| Half the load, on E's machines | AVX-512; 12% | 14 | | 2.3; **4.8**; 6.6 | 3.9; **17** | **10** | |
| B; an experiment | AVX-512; 11% | 16 | | 5.2; **38; 73** | 6.6; **56** | **26** | |
| C; an experiment | AVX-512; 14% | 13 | | It was stopped, with the writes throttled to a fifth | | | |
| D; an experiment | No AVX-512; 2% | 13 | | 3.7; **25; 53** | 7.0; **87** | **18** | |

No checked history had a wrong answer. In A and E, all 1.3 million deliveries and 320,000 verdicts arrived. F still lacked 365 deliveries and 571 verdicts after its drain.
Commit 3d122b3b has not run on machines as good as A's. [The journal](alert.md) has each phase's time, the experiments, and an earlier run that collapsed.

- **The limit is a round's duration, and not the servers' total CPU time,** of which a third was in use. At most three rounds may be undecided, so rounds are skipped once a decision takes over about 1.3 s. At A's peak it took 0.8 s, against a roofline of 0.17.
- **Each stage waits for its slowest machine.** Spares replace slow workers, and a slow entry replica gives up its members. But an entry shard with two slow replicas delays every member.
- **The busiest phones set the p99 from send to read,** because their messages wait for their own slots. In A, messages whose two phones had no other had a p99 of 5.5 s.

### Failures at half that load

Two runs had three sites without added delay, and a failure about every 17 s. A machine that lost power also lost its unsynced writes, and restarted after 8 s.
Each cell is from send to read, in seconds, in the 30 s around the failure. The target for a p99 is 6 s, which both runs missed before any failure.

| Failure | Half the load: p50; p95; p99 | Run D, already throttled: p50; p95 |
| --- | --- | --- |
| None | 3.8; 5.8; 16 | 7.3; 16 |
| A mix worker loses power | 4.0; 6.4; 16 | 6.6; 13 |
| An entry shard's leader | 3.9; 6.3; 15 | 6.2; 11 |
| A mailbox shard's leader | 3.8; 5.7; 14 | 6.4; 18 |
| The entry's control leader | 4.4; 7.2; 14 | 8.0; 20 |
| The mailbox tier's control leader | 5.0; 14; 36 | 8.0; 18 |
| A hop's control leader | 9.5; 25; 53 | 8.8; 20 |
| Moderation's leader | 7.8; 23; 58 | 8.2; 23 |
| The site with all leaders is cut off | 12; 35; 76 | 15; 37 |
| It returns after 28 s | 7.4; 23; 92 | 7.5; 26 |
| All 24 entry replicas lose power for 10 s | 13; 29; 62 | 26; 66 |

At half the load, **all 590,003 messages and 392,359 verdicts were right,** and 45% of the uploads had not ended after the drain. From its fifth failure until the site's loss, the hosts withheld 18% and one entry shard was late, so those rows overstate the failures' cost.
Run D had no wrong answer, but was still overloaded when its drain ended, with 0.3% of the deliveries unread. So it does not show that nothing was lost.

- **The loss of a site stopped delivery for 10 to 12 s,** against a target of 3 s. These runs moved the lost tasks to the few remaining spares, and three rounds timed out.
  The tasks are now spread over all workers. That has run only in [a model](alert.md#spreading-a-lost-sites-tasks), whose gap is 1.9 to 3.3 s in place of 4.4 to 7.4.
- **After the outage of the entry,** delivery resumed within 4 to 5 s of the restart. At half the load, the median was back to normal after 20 s. The p99 was still 22 s after 35 s, which misses the target of 30 s for a recovery.

Networks with distant sites, with more than the alert's load, or with more than 144 servers have not been run with the present design. The journal has [earlier runs](superseded-figures.md#the-burst-on-850-cores) of each kind.
