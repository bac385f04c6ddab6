# The alert on real machines

## Questions

One 32-core machine saturates at about a quarter of the alert, generator included. These questions therefore need more machines.

| Question | Smallest network that answers it |
| --- | --- |
| What does each role cost for a phone on real links, with packets of 1,500 bytes? That decides how the 336 cores are divided | A tenth of the alert, on about 60 server cores |
| How many bytes does a machine of 2, 4 or 8 cores move? That decides the size of the workers, and the limit of a pass | Three machines of each size |
| Do 336 cores carry the whole alert within the targets, and where does the time go? | The full size |
| Does the network keep its promises if machines lose power, a site is lost, or every member reconnects at that peak? | The full size: each failure moves load to machines that are already busy |

## The workload

`workloads/alert.toml` gives each phone groups of its own, so each delivery is a post. Scaled to 100%, it would write about 10,000 posts a second where the alert has 510, and every phone receives a hint for each post.
`workloads/full-alert.toml` therefore has cohorts of 11 phones, which share five groups with one writer each. A cohort also shares its absence and activity, so each phone's backlog has the same distribution as before.

## The first run collapsed on servers that were 30% busy

A tenth of the alert ran on 62 cores without a violation. The full size, at commit 7ec8aa0b, had a send to read p50 of 16.5 s, and refused 22% of the writes. It was stopped during its drain, and three of its 38 histories were examined.
No machine was left out. The hosts withheld a tenth of all CPU time, and 30 to 60% on about a dozen machines.

| Step | Evidence | Change |
| --- | --- | --- |
| One starved entry replica delayed every round | It was last in 62% of them. Half of the lanes were sealed after 93 ms, and the last after 631. Decisions took 1.2 s, and 43 of 383 rounds were skipped | [Only in part](#what-stands-in-the-way) |
| Each skipped write round cut the read capacity by a quarter. It grew only after a pass of under 1.5 s | It ended at 1,300 pages a round, of a demand of over 45,000. Those tiny rounds still took 1.0 s | One series of skips cuts nothing. Repeated ones leave 1.5 pages for each submission, and the pass's limit follows the write rounds' delay |
| Each cut refused all uploads for 16 s. They accumulated, and each retried within 5 s, with a handshake and six chunks | Each generator sent 15 MB/s instead of 5, and the entry's packets rose from 38,000 to 63,000 a second for each replica | A refused upload waits up to a minute, and returns with one chunk |
| A phone in a catch-up gets no merged frames, and no catch-up ended | Sending indexes took 11% of a replica's CPU time | |

The last three steps each add load in response to a delay, so the network did not recover. The model of the read capacity had tested only a queue whose delay follows its load.

## Where the time goes at full size

Commit b44663ec carried the whole alert on 336 server cores: 100,000 opens, 8,000 deliveries/s, 104,000 submissions/s and 1,975 verdicts/s. No round was skipped or aborted, and 0.8% of the submissions were refused.
There were 24 entry replicas of 4 cores, 18 workers of 2 cores in each hop with P = 16, and 6 mailbox replicas of 4 cores. The phones were 90 ms away, with 0.5% loss. The servers' round trips were 2 ms, through tunnels that use their own cores.
Each of the 24 histories was checked by itself. No answer was wrong or missing, but 26 of 18,412 photo uploads had not ended after a drain of 75 s.

| Time | Typical | Slowest 1% | Limit of the typical one | How the limit is counted |
| --- | --- | --- | --- | --- |
| Close to the last index | 0.81 s | 1.26 s | 0.17 s | A seal of 20 ms; 9 transfers of 3.7 MB at 400 MB/s; 5 peels of 3,500 × 5.6 µs on 2 cores; 7 commits of 3 ms |
| Close to the last page | 1.52 s | 2.84 s | 0.21 s | The seal; 9 transfers of 0.4 MB and 9 of 5.9 MB; 5 peels of 1,900 × 3.7 µs; 10 commits |
| Send to read, 558,768 deliveries | 3.92 s | 17.1 s | 1.6 s | Two waits of 0.5 s for a slot, four links of 45 ms, and both passes |
| Open to current, 63,594 opens | 2.24 s | 8.0 s, and 4.98 s at p95 | 1.0 s | [The round trips and one wait for a round](newest-first.md#what-is-missed-and-why), and a read pass |
| A phone's verdict | 6.3 s | 9.7 s | | |

A machine of 1, 2, 4 and 8 cores received 200, 375 to 440, 325 to 450 and 585 MB/s. So small machines move the most bytes for each core.

The phases are from the 80 rounds at the peak, whose median had 55,882 writes and 30,049 reads. Times are ms after the close, in the median round. The last four columns are the means of the tasks up to the 90%.

| Write round | Half | 90% | Last | Compute | Transfer | Raft and disk | Wait for input | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seal, 24 machines | 26 | 57 | 94 | 0 | 0 | | 34 | It waits for its members or its leader. In 21%, a machine that lost 54% of its CPU time |
| Hop 1: peel, 24 | 39 | 79 | 115 | 12 | 0 | 0 | 6 | A late seal |
| Hop 1: shuffle, 16 | 129 | 135 | 152 | 0 | 4 | 0 | 120 | All wait for the last lane |
| Hop 2: peel; shuffle | 180; 273 | 212; 282 | 255; 298 | 31; 1 | 10; 8 | 5; 0 | 5; 67 | Slower computation, on one machine in 26%. All shuffles wait for it |
| Hop 3 | 339; 428 | 373; 451 | 408; 462 | 33; 1 | 13; 11 | 13; 0 | 6; 83 | The same, in 30% |
| Hop 4 | 501; 579 | 534; 587 | 545; 591 | 32; 1 | 21; 9 | 7; 0 | 5; 69 | The same, in 15% |
| Exit | 617 | 630 | 635 | 26 | 19 | 3 | 6 | The same, in 20% |
| Staging, 2 | 666 | 693 | 693 | 2 | 7 | 31 | 32 | One shard's commit, in 71% |
| Decision and indexes, 24 | 733 | 742 | 806 | 0 | 13 | | 44 | Writes to members, in 26% on the starved machine |
| Results and the exit's replies | 752 | 755 | 761 | 13 | 3 | 20 | 55 | |
| Replies at hop 4: unshuffle; wrap | 791; 868 | 808; 878 | 843; 878 | 5; 0 | 21; 10 | 9; 0 | 6; 76 | A slower transfer, on no particular machine |
| Hop 3 | 911; 1,072 | 963; 1,083 | 1,028; 1,093 | 6; 0 | 40; 12 | 11; 0 | 11; 112 | The same, on one machine in 28% |
| Hop 2 | 1,124; 1,224 | 1,154; 1,238 | 1,176; 1,239 | 5; 0 | 43; 9 | 3; 0 | 10; 90 | The same, in 19% |
| Hop 1 | 1,260; 1,305 | 1,281; 1,318 | 1,292; 1,378 | 5; 0 | 34; 2 | 1; 0 | 7; 58 | The same, in 20% |
| Answers, 24 | 1,328 | 1,360 | 1,474 | 0 | 19 | | 4 | The starved machine, in 35% |

| Read round | Half | 90% | Last | Compute | Transfer | Raft and disk | Wait for input; for writes | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seal and peel, 24 | 42 | 79 | 138 | 6 | 0 | 0 | 43; 8 | The starved machine, in 34% |
| Hop 1: shuffle, 16 | 166 | 177 | 191 | 1 | 2 | 9 | 141; 0 | All wait for the last lane |
| Hops 2 to 4, until the shuffles | 282, 438, 557 | 295, 448, 585 | 311, 451, 585 | 15 each | 4 to 8 each | 4 to 11 each | 70 to 97; 20 each | A wait for the write round's peel on that machine |
| Exit | 603 | 617 | 630 | 8 | 3 | 5 | 7; 18 | The same |
| Pages and the exit's replies | 703 | 711 | 712 | 41 | 8 | 12 | 73; 0 | A shard's lookups |
| Replies at hops 4 to 1 | 866, 1,113, 1,273, 1,422 | 875, 1,124, 1,292, 1,433 | 882, 1,128, 1,299, 1,464 | 7 each | 39 to 75 each | 1 to 7 each | 81 to 143; 0 to 8 each | A slower transfer, on one machine in 14 to 25% |
| Answers, 24 | 1,440 | 1,469 | 1,520 | 0 | 12 | | 5; 0 | No particular machine |

| Machines, at the peak | Cores each | Busy | Of that, Hush | Withheld by the host: median; worst | Sent, MB/s |
| --- | --- | --- | --- | --- | --- |
| Entry replicas | 4 | 1.8 | 0.7 | 3%; 54% | 41, in 35,000 packets/s both ways |
| Workers of hop 1; of the exit | 2 | 0.5; 0.4 | 0.2 | 2%; 17% | 29; 21 |
| Workers of hops 2 to 4 | 2 | 0.8 | 0.4 | 3%; 20% | 55 |
| Mailbox replicas | 4 | 0.6 | 0.4 | 3%; 32% | 7 |
| All 141 | 336 | 109 | 46 | 18 cores | 4,642 |

All machines together waited for their disks for 2 cores' time, and a log write took 1 to 2 ms. The tunnels and the kernel took more CPU time than Hush did.

- **The machines mostly wait, because a round is at one hop at a time.** A worker of hops 2 to 4 is busy for 200 ms of both cores in each round, and all of that work is on the path to the pages: both classes cross each hop together. That explains about 0.9 s of the 1.5.
- **The tail of each stage is most of the rest.** A hop's last peel ends 45 to 75 ms after the median one, and no worker was last in over 30% of the rounds. The hosts stall a machine for 50 to 100 ms at a time, and a round has 18 stages that wait for 16 machines.
- **The starved entry replica changed its outlier level 13 times,** because its lag vanishes when it has no work.
- **One noisy round cut the read capacity,** which capped 143,000 reads of catch-ups, and refused all uploads for 35 s. A photo's upload took 28 s in the median, and the accumulated ones then tripled the class's rounds.
- **The slowest 1% of messages wait at the busiest phones** for their own slots. Messages whose two phones had no other had a p99 of 5.5 s.

## Five further runs met slower machines

The run above is A in [the earlier figures](superseded-figures.md#the-alert-before-the-fourth-release), which has every run's latencies. Each later run had other machines, and none was as good. So no run shows the gain of a change, or excludes that one did harm. The changes' own figures are from models.

| Run | What it showed | Change, and its gain |
| --- | --- | --- |
| A | One pass of 2.3 s cut the read capacity, and so refused uploads | Three slow passes in a row cut nothing if they left capacity unused. In the model, a stall of 1.5 s capped a quarter of the reads, and now none. Tolerating them at a filled capacity too raised an overload's longest pass from 4.8 to 5.5 s, which exceeds the timeout |
| A | A starved replica's work returned as soon as the peer that took it lagged a little | It now returns only if that peer lags as much as the replica did. Only a unit test shows this |
| B | The read capacity fell from 59,000 to 4,200 in one step, and took a minute to recover. Lanes with six unfinished rounds do not join, so the cut started from the size of the few that did | The cut starts from the largest recent size, and a pass is compared with the write rounds of its own time. The capacity's minimum after the ramp was 15,000 in F, and 21,000 in E |
| C | All three replicas of one entry shard lost half of their CPU time. The governor lowered rounds to 10,000 writes, of a demand of about 57,000, and decisions stayed at 1.8 s. It probes for a fixed delay only below half of a size that was once fast, and no size had been | The size at which throttling began counts too. In the model, with 1.5 to 1.8 s added as the demand rises from a low load, the goodput of the first minute went from 21 to 37% of that without a governor to 59 to 71%. With 2.5 s and jitter it is still 26% |
| D | Without AVX-512, a hop's peel of 3,100 writes took 110 ms, and the workers limited the round | None. `commitment_batch` was not tried |

### What was tried and not kept

| Option | Result |
| --- | --- |
| A read round's peel does not yield to a write round's, so that it gets ahead and their replies no longer share each link | Run B changed among four priorities every 12 rounds. From the seal to the pages, the medians of about 95 rounds each were 1,705 ms as before; 1,309 with this; 1,385 with no yield by reads or replies at all; and 1,535 with the writes yielding. But the write rounds were faster with it too, which it cannot cause, so much of that is noise. In D the reads got only 130 ms ahead, and the two peels shared the cores at every hop. That probably costs the writes more than the 100 ms that reads may add. Commit 6ba1287d has it, and 3d122b3b reverts it |
| Copy a lane's peel to another replica 125 ms after the median lane | Replayed on A's steps, it gains 11 ms in the mean round. A late lane's whole shard is usually late, because its seal waits for the starved replica's members |
| Five spares in place of two | Without its four slowest workers, a hop's peel in B would have ended 10 to 140 ms sooner. But C and E were limited by the entry, and D by the fewer workers |
| Fewer, larger workers | Not run. A machine of 4 cores moved no more bytes than one of 2, so the transfers would take twice as long |
| Less CPU time for each byte | A worker's profile is flat: copies 13%, TLS 14%, system calls 12%, X25519 11% |

## Failures

[The earlier figures](superseded-figures.md#failures-at-half-that-load) have the latencies. The power loss of one node aborted no round in any of three runs.

**The loss of a site timed out three rounds,** at the full load and at half of it. In D, the groups had new leaders within 1.8 s, and most within 1 s. A third of each hop's 13 or 14 tasks had been in that site, in each of six write rounds: three undecided, and three that lacked only their replies.
All went to the hop's remaining spares, of which there were about three, and which the roster had chosen as its slowest workers. One such task waited 7.8 s for a core. Each repeated stage also needs all of the previous one, so hops 2 and 3 took 2 to 4 s each.
Spreading a site's tasks over all workers, and not repeating committed rounds while undecided ones wait, should end the timeouts. Only [the first](#spreading-a-lost-sites-tasks) is built.

In run B, 14 fragments were "neither acknowledged nor retrying" 5 s after their receipts. At least one generator of that run stalled for 3 s, but the cause was not traced.

### Spreading a lost site's tasks

Processes on one machine share its cores, so it does not matter there which worker runs a task. The model is therefore package `failover`, in virtual time, with three sites 8 ms apart and a temporary patch:
each finished task of a worker holds that node's one core, for 130 ms in a peel, 65 in an unshuffle, and 13 in a shuffle or a wrap, and longer once P falls. It has no slow spares and no cost for read rounds. Without a fault, its greatest latency is 1.5 to 1.6 s.
The builds alternated, with the fault 120, 300 and 450 ms after a close. Times are in seconds.

| Fault | Workers and P | Longest gap: before | After | Greatest latency: before | After | Longest wait for a core: before; after |
| --- | --- | --- | --- | --- | --- | --- |
| A site | 18 and 14 | 5.6, 6.2, 5.4 | 2.9, 3.3, 1.9 | 10.3, 10.8, 11.7 | 4.5, 4.3, 4.5 | 1.1; 0.7 |
| A site | 12 and 9 | 7.4, 4.4, 6.6 | 2.9, 2.8, 1.9 | 13.8, 13.0, 13.7 | 6.7, 4.3, 4.1 | 1.8; 0.7 |
| One worker, whose site has no spare | 12 and 10 | 1.3, 1.5, 1.7 | 1.2, 1.3, 1.2 | 2.3, 2.6, 2.6 | 2.3, 2.3, 2.3 | 0.4; 0.3 |

- **Before,** with 12 workers, detection and hop 1 took 0.9 s, and each of hops 2 to 5 took 1.5 to 1.8 s, in which five rounds queued on one spare. A task chose its spare by its partition number, and a site's partitions are three apart, so with three spares they all chose the same.
- **After,** each of those hops takes 0.3 to 0.8 s. The offset counts a site's tasks, and continues from round to round. Two of the five rounds are committed, and are still mixed again. A hop does not know which those are, and the oldest round first would prefer exactly them.
- A first version filled the list of candidates with the other sites' workers. They could all be in one lost site, which left no copy for a second failure. It now takes one.
- Nodes of different releases choose different copies during an upgrade. Both then run, with the same bytes.

**The gap of `TestScripts/sites` on a starved machine has another cause.** It has P = 1 and one worker in each site, so this change does not affect it. Its network needs about 1.9 cores.
On two shared cores the gap was 1.0 and 1.4 s. On one it was 4.9, 5.6 and 11.2 s, and two of those runs ended with unread messages, which were not traced.
In the first, the nodes got 0.7 cores, each binding took 0.3 to 0.7 s in place of 40 ms, and two rounds in three were skipped. Without any fault, two runs on that core refused 17 and 29% of the submissions, with gaps of 0.9 and 2.1 s, and a third did not end within 95 s.

## What stands in the way

| Obstacle | Measurement | What would remove it |
| --- | --- | --- |
| Only three rounds may be undecided, so a decision of over 1.3 s opens later rounds late, and then skips them | In B, late openings moved every shard's seal from 20 ms to 200 to 450 ms, which kept the decisions late | A larger window. It was [rejected before](sites.md#placement), because three rounds are a promise |
| A round waits for every entry shard, and a member cannot change its shard. An outlier needs two fast peers | At the peaks of E and F, half of the lanes were peeled after 67 and 56 ms, and the last after 343 and 406. In the slowest 1% of the rounds, it took 2.6 and 2.9 s | A round that goes on without a late shard, or shards that replace a slow replica |
| A round is at one hop at a time | The servers were a third busy, while each hop's 200 ms of work was on the path | Fewer bytes: 88% of the writes and 76% of the reads do not reach a mailbox, and each has a full reply |
| The hosts stall machines at random | No worker was last in over 30% of A's rounds | Dedicated cores |
| Uploads are refused for 16 s after each cut of the read capacity | In E and F, 86 and 93% of the uploads had not ended | Nothing while the network is overloaded: they are refused first by design |
| The busiest phones' own slots | The p99 from send to read was 17 s at half the load, as at the whole | More slots, which [cost data](phone-read-capacity.md) |

Four times the alert, and a network of 1,000 machines, were not run.
