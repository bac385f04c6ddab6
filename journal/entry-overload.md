# Controlling overload at the entry

## Problem

At three times its capacity, the network must keep 80% of its peak goodput and recover within five rounds. A failover, which also makes rounds slow, must throttle nobody. The limit of three undecided rounds is not enough: if three rounds hold more than `round_timeout` of work, they abort.

Up to "Real processes", every number is from the queueing model in `internal/entry/governor_test.go`, not from a cluster: 1, 2 or 6 equal first-in-first-out stages, 1 s rounds, and a configured capacity of ten times a stage's throughput. With a fixed quota, its goodput at ten times the capacity is 0. With the governor it is 1.00 of the throughput.

The design in use is under [One delay-based controller](#one-delay-based-controller), with the changes under [Onset, admission and deep pipelines](#onset-admission-and-deep-pipelines). The sections before it describe its predecessor.

## Options

| Option | Result |
| --- | --- |
| Reduce on every slow round | On paper: a failover would throttle members |
| Round the slot divisor up | On paper: a demand of 1.1 times the capacity gives 55% goodput |
| Round it down, and let the quota refuse the rest | Chosen |
| Confirm overload by a slow round that closed after the first slow decision | Chosen: stalls of 0.5 to 3 s at up to 60% utilization refuse nothing and leave the divisor at 1 |

The thresholds, with the lowest goodput over overloads of 30 to 60 rounds, onset included:

| Slow, fast (round intervals) | 1 stage | 2 stages | 6 stages | Longest recovery |
| --- | --- | --- | --- | --- |
| 2, 1.5 (first guess) | 100% | 62% | 68% | 3 |
| 2.5, 2 | 100% | 66% | 79% | 4 |
| 2.75, 2.25 | 100% | 67% | 83% | 4 |
| 3, 2.5 | 100% | 69% | 77% | 6 |
| 2.75, 2.25, halving only if the confirming round itself timed out (chosen) | 100% | 75% | 83% | 4 |

A pipeline peaks at a latency just under three rounds, so the first guess gave up a third of it. Growth steps of 3% to 5%, with lower fast thresholds, did not help two stages and cost six stages 5 to 6 points.

## What failed

- The first floor on the capacity was a sixteenth of the demand. Clients that ignore the divisor inflate the estimated demand eightfold, and goodput at ten times the capacity stayed at 0. The floor now comes from rounds that committed, and that case gives 0.99.
- With two stages, a 30-round overload misses the target: 75%, against 87% from 13 rounds after the onset. Three oversized rounds open before any feedback, and the third times out. The test first asserted 80% with the onset; it now asserts it after the onset and logs both. A slow start would close the gap but refuse the start of every meeting's burst (on paper), so the remedy is `round_capacity`.
- An outage looks like overload, because both time out. After one of 30 or 90 s, six stages need 9 or 7 rounds to admit half of the peak again. After 15 s they need one.

## Independent review: the onset counts

The changed test was not as strict. It left out 13 of as few as 30 rounds, and the rounds that it left out aborted after their receipts, where the requirement is a refusal before the receipt. It also tried only 1, 2 and 6 stages, and 3 is the worst. The test now counts the onset, forbids any timeout, and covers 1 to 12 stages from 10% to 60% utilization.

Each row adds one change. A cell is the lowest goodput and the longest recovery in rounds, from 50% utilization.

| Governor | 1 stage | 2 | 3 | 5 | Timeouts |
| --- | --- | --- | --- | --- | --- |
| As above | 100%, 4 | 75%, 4 | 60%, 3 | 67%, 3 | Yes |
| Limit a round to what three can finish within the timeout, at the best throughput shown | 100%, 4 | 91%, 4 | 79%, 3 | 78%, 3 | No |
| Stop growing above a latency of 2.5 | 101%, 4 | 91%, 4 | 78%, 2 | 83%, 2 | No |
| After a first slow round, scale its size to a latency of 2.5 instead of 1 | 99%, 7 | 91%, 4 | 85%, 2 | 88%, 2 | No |
| Also limit that to the throughput between two slow rounds | 101%, 5 | 95%, 4 | 85%, 2 | 88%, 2 | No |
| Accelerate the growth only up to a latency of 1.5 (chosen) | 100%, 4 | 94%, 3 | 85%, 2 | 88%, 2 | No |

Over the test's whole grid, goodput is at least 83% and recovery takes at most 5 rounds. The constants were fitted to this model; 7, 9, 10 and 11 stages were not used for that. The limit is not a slow start: an eightfold burst within the peak is refused nothing (`TestGovernorAdmitsASuddenBurst`).

Two cases remain. With the limit alone, an overload from 1% utilization still timed out and gave as little as 45%: rounds under 1,024 onions show no throughput, so the limit does not apply. From 80% utilization, one stage needed 7 rounds to drain its backlog.

## Real processes

All runs have default settings, on pinned cores of a VM whose load average was 22 to 185 from other work. Members send 2 slots a round, then all ask for 16 for 30 s, and send three times as many messages. Goodput counts the onions whose replies arrived within those 30 s, shifted by 2 s. Recovery is the number of seconds until the median latency stays within 1.25 times its earlier value; 12 is the end of the run.

- **Shared:** all 21 nodes on 2 cores.
- **Entry-bound:** the shard's three replicas share one core with four busy loops, and the other nodes have 2 cores.

Each peak comes from one ramp. On a busier machine, earlier ramps gave about 5,500 and 4,300, so a share of the peak is uncertain by a quarter.

| Cluster | Peak, offered (onions/s) | Code | Goodput of each run | Recovery | Onions with a receipt and no reply |
| --- | --- | --- | --- | --- | --- |
| Entry-bound | 5,500; 11,200 | Before | 2,668; 2,038 | 9; 5 | 2,273; 1,272 |
| | | After | 4,509; 3,552; 4,348 | 8; 12; 1 | 0; 144; 0 |
| Shared | 7,100; 19,200 | Before | 3,328; 5,079 | 10; 11 | 0; 6,680 |
| | | After | 3,961; 3,063; 3,464; 4,337 | 3; 12; 8; 5 | 16; 0; 0; 0 |

The last column is extrapolated from the submissions with real slots. The first one and two runs "after" lack the last change of the next table. No round aborted. Two runs of the old code ended with 6 and 2 unread messages after a 10 s drain; the recipient that was checked in each was still reading.

**The targets are still missed.** The entry-bound collapse is gone, and the median latency during it fell from 14 to 17 s to 7 to 9 s. The shared cluster's goodput did not change measurably.

### Causes and changes

An overloaded shard verified and proposed everything at once. Proposals that followed the seal in the log were replicated, refused, and delayed the next round's opening, so about half of the rounds were empty. Each row is one entry-bound run, and adds to the row above.

| Change | Offered | Goodput | Recovery |
| --- | --- | --- | --- |
| None | 9,600 | 1,795 | 12 |
| A divisor from slow receipts, and at most 512 uncommitted slots per core | 9,600 | 2,348 | 3 |
| Refuse a queued first attempt once its seal is due | 9,600 | 3,303 | 8 |
| A receipt is slow after 400 ms, not 200 | 11,200 | 2,565 | 7 |
| A backlog also needs missed slots; slow receipts alone had held the divisor at 4 | 11,200 | 4,509 | 8 |
| That capacity falls by at most 10% a round; late openings had driven the shared cluster's divisor to 8 | 11,200 | 3,552; 4,348 | 12; 1 |

The bound has a cost, judged on paper: a replica admits at most 512 slots per core in one commit latency.

Four smaller changes are in every row but the first, and were not measured alone on a cluster:

- The entry multiplied slot counts by its newest divisor, which members apply up to two rounds later. A constant demand of 12,000 read as 7,760 to 13,328, and the divisor oscillated. Submissions now state their divisor.
- Rounds that share cores are decided together, so a confirmed overload could raise the capacity; and one fast round, whose latency omits admission and the reply pass, raised it again. In a processor-sharing model at 4 times the capacity, forbidding the first moved goodput from 85% to 88%, the second to 92%, and both to 93%.
- The send lead's estimate is capped at a round, and halves while it is far above its samples.
- An `OVERLOADED` refusal no longer causes a ping.

Nine kills and pauses of entry nodes under 1,200 members did not raise the divisor. Nor did an eighth of the quarter burst on 8 cores.

### Wrong guesses, and what remains

- Hedged copies of overdue tasks were the first suspect. With an overdue timeout of 8 s, goodput was 4,730 against 4,844.
- The divisor from slow receipts, without the bound, lowered goodput from 2,965 to 2,353 at 6,400 offered, although recovery fell from 10 to 3. It measured the capacity of a shard that had already collapsed.
- On shared cores, replies reach members up to 3 s after the decision. The governor sees only decisions, so it admits too much for 10 to 25 s. Rounds then open late and leave little time for admission. Feedback from the reply pass is the next thing to try.
- After the end, members have a backlog of reads and 2 slots a round, which the divisor still reduces for two rounds. That probably accounts for part of the recovery time; it was not separated.

## One delay-based controller

With 500 ms rounds, the limit on undecided rounds skips from 1.5 s, far below the fitted threshold of 2.75 s. `hush-bench overload` made the measurement repeatable. The figures below are from it, on an AMD EPYC without IFMA, with several clusters side by side on separate cores. The peak alone varies by 10% between runs, and the first runs of the first two rows also lost CPU time to the host.

Each row adds to the one above, except the last two, which are alternatives to add to the chosen one. A cell lists each run's goodput in percent of the peak, and then each run's recovery of p90 in rounds; 24 is the end of the run.

| Controller | Hops 2 to 5 on one core | Hop 1 on one core |
| --- | --- | --- |
| The two governors (commit 83dde89) | 22, 23, 82; 24, 23, 21. Four aborts | 72, 60, 70, 64; 24, 24, 24, 20 |
| Size over congestion, and the slot allowance (d28332b) | 58, 18, 74; 4, 18, 14. Three aborts | 85, 85, 75, 77, 82, 78; 24, 24, 8, 7, 7, 7 |
| A burst limit from recent estimates; the send lead halves from 200 ms, not 400 (chosen) | 85, 82, 74, 88, 80, 80; 2, 4, 1, 5, 6, 4 | 99, 88, 71, 74, 78, 61; 7, 6, 5, 7, 6, 6 |
| While throttling, the fourth root, and no estimate under half of the capacity | 82, 93, 85; 3, 5, 3 | 76, 80, 82, 92, 67; 4, 3, 5, 3, 6 |
| No copy of an overdue task for 8 s | 97, 98, 82; 4, 4, 4 | |

Two entry-bound runs of the first row and one of the fourth reached the script's time limit, and have no result. The fourth row's gain is within the noise, and it gave 79% in the model with three stages, so it was left out. The last row would weaken the handling of a slow node.

### Causes

- **Uniform scaling starved ordinary members.** A divisor of 3 left them a third of a slot per round while boosted members kept almost 3. Their backlog set the recovery time. The same controller with uniform scaling, on another core layout, needed 9 to 24 rounds for p90. The allowance is max-min fair, and it also keeps foreground members in every round's anonymity set. An overload by sheer member count still slows everybody; that case was run only in the model.
- **Oversized first rounds cost more than their size.** Three rounds with 4.5 s of work took over 10 s. The last row suggests that copies of overdue tasks are part of that, against the earlier finding. The burst limit holds those rounds to about twice the throughput.
- **At the entry, overload is loss, not delay.** The excess misses the seal. Using the admitted size in the estimate covers that without a second governor.
- **Absolute thresholds** treat a fixed delay as load, and growth of 2% a round releases slowly. In the model, throttling now ends within 4 rounds of the end of a connection storm.

### What failed

- A delivery rate over five rounds, as in BBR, charged the rounds that large rounds had skipped to the small ones after them. It read 713 when the throughput was about 2,400.
- A gauge of receipt delays never triggered: an overloaded shard has empty rounds, which have no receipts.
- Raising the least delay as soon as the estimate had halved released a real overload twice in 30 s. It now takes 16 rounds.
- Delaying the seal until the queued submissions were committed gave 68% and 77% on the entry-bound cluster, against 97% and 83% without.
- The full reply delay as the signal (on paper): on real machines it is twice the decision delay, so it would throttle a network that skips no round.

### What remained

- The entry-bound cluster misses both targets. It runs at about 60% for the first 5 s, and probing above its capacity loses parts of rounds again and again.
- In the model, now with 500 ms rounds and 10% noise, 4 to 12 stages in series give as little as 71% of the peak. That peak needs a delay of several seconds and many skipped rounds. A budget of 2.15 s gave 82%, but a recovery of 6 rounds. For those chains the test asserts 70%, and 80% of the highest load that skips no round, which is weaker than the target.

## Onset, admission and deep pipelines

Per-round traces of the governor and of admission showed these causes.

| Cause | Change |
| --- | --- |
| A sample waits for the reply pass. Two more oversized rounds opened 4.5 and 7 s after the first | Skipped rounds limit the next round at once |
| An oversized task is overdue on every node | Its timeout grows with its input size over the stage's usual one, up to half of `round_timeout`. A task of the usual size is still copied after 1 s |
| The admission window kept the GOMAXPROCS of the process's start. One replica proposed 3,876 slots, of which 3,362 followed the seal | The window follows GOMAXPROCS, and a throttled shard delays its seal by its commit latency |
| Rounds that opened late were empty, and their estimates of 0 took the capacity from 6,600 to 2,000 | No estimate below half the capacity, unless the congestion is 1 or more |
| `maxSlowDecayEstimate` was still 400 ms | 200 ms |
| In the model, the target delay was just above three intervals, where a round is undecided for four | The target is aligned to the interval |

Old and new ran side by side, four clusters on 32 cores, with 1,050 and 1,750 members. A cell has each run's goodput; p50 recovery; p90 recovery. The changes were not measured separately: an attempt with and without the seal delay lost up to 565 s of CPU time a run to the host, and gave 20% to 72% of an assumed peak.

| Commit | Hops 2 to 5 on one core | Hop 1 on one core |
| --- | --- | --- |
| bdfe647 | 99, 103, 85; 3, 4, 5; 3, 5, 5 | 90, 82, 74; 6, 5, 8; 5, 5, 5 |
| 016af64 | 94, 107, 77; 3, 1, 10; 4, 1, 3 | 95, 96, 85; 2, 4, 2; 1, 5, 2 |

The entry-bound cluster gained in every pair. The mix-bound one shows no gain, and one run misses. Its rounds of 2,500 onions took over 2 s late in the overload, against 1.2 s earlier, so the core may have become slower than in the ramp; that was not verified. Its median was normal after 3 rounds, and then reached 1.7 s once, against a limit of 1.68 s. The criterion was left as it is.

In the model, each row adds to the one above:

| Change | Lowest goodput, 1 to 12 stages |
| --- | --- |
| None | 71% |
| A target of 1.35 s, 16 allowances per doubling, and the capacity as the limit after a skipped round | 75% |
| A target of 1.8 s if the least delay exceeds 150 ms | 77% |
| Rescale the capacity when throttling starts | 79% |
| After skipped rounds, admit the throughput that the gap implies | Just under 80% |
| 32 allowances per doubling (chosen) | 81% |

The test asserts 80% everywhere again. The constants were fitted to it, and the margin at 8 to 11 stages is about one point.

- Never skipping a round was the wrong goal: with ten stages, that equilibrium is itself only 80% of the peak.
- Other exponents and sample weights gained nothing. A weight of 0.35 took 8 rounds to recover.
- One variant read 97%, because the new limit also applied to the ungoverned run that defines the peak.
- A window of 512 slots on one core held only one full batch, and cut a replica's admissions to 260 to 800 slots a round. It is now at least 1,024.

## A repeat on other machines

The same code ran twice on each of four 8-core machines, with `GODEBUG=cpu.avx512f=off`. Only three of the eight runs met both targets.

| Cluster | Peak, onions/s | Goodput, % of the peak | Rounds until p50 is normal |
| --- | --- | --- | --- |
| Mix-bound | 5,252; 5,906; 3,761; 4,075 | 67, 72, 98, 84 | 3, 0, 1, 8 |
| Entry-bound | 7,201; 8,409; 5,912; 6,890 | 87, 67, 84, 81 | 5, 6, 6, 5 |

The three low shares have the highest peaks of their rows, and the peak varies more than the goodput.

## Too many members

`hush-bench overload` boosts a fixed set of members. On [real machines](full-burst.md#four-times-the-machines), adding members instead took goodput to 51% and 69% of the peak.
The allowance cut the submissions, but the entry still wrote an index to every member in every round. A member now counts its skipped rounds in `index_delay_ms`, and those indexes share one write.

Both builds ran side by side, with hop 1 on one core. With 2,000 members they carried 3,792 to 3,968 onions/s, but for one run of the new build that throttled, at 2,858. With 6,000 members:

| Pair | Before, onions/s | After |
| --- | --- | --- |
| 1 | 2,212 | 3,656 |
| 2 | 1,901 | 2,922 |
| 3 | 3,555 | 4,027 |

The peak of that cluster was not searched for, and the real machines were not run again.

## Host speed, copies, and a rejected controller

`hush-bench overload` now samples the bottleneck's idle share and its speed. On a busy development VM, one core varied between 10,000 and 25,000 X25519/s from round to round, and a run with 69% had 80% at equal speed. On a quiet VM, the mean speed differed by up to 16% between the peak and the overload. `--max-speed` reduces that to 5%. So the host explains part of the spread; the controller loses about 12%, of which 1 to 3% is idle time.

### Copies at the onset

Traces of every hedge, from single runs without a ramp, showed two causes. Both fixes are kept.

| Cause | Before | After |
| --- | --- | --- |
| Eight runnable stripes per task on one core; peers suspected the node. Now one chunk per core computes at a time | 23 extra attempts; three oversized rounds took 8.4 s | None; 3.9 s, for 5% fewer onions |
| A node with an oversized task lags behind its idle peers, so the new outlier detector avoided it, and `Hedge` copied its running tasks | Rows A and B below, with replies after up to 10 s | No copy in two runs; row C |

A wrong guess for the second was more false suspicions. Requiring a stall of up to 1 s before hedging a late call did not remove the copies.

### Controller variants

- **A** (350db3e): a throttled shard delays its seal until its batches have committed, by up to an interval. The allowance shares a write with the next answer; its own writes were 4% of the entry's CPU. A finished round is reported at once. The floor of half the capacity is removed. These were not measured separately.
- **B** (2cf7dcf): also, if a round of the capacity alone takes under 1.5 intervals, the capacity is the measured throughput over the fourth root of the congestion, with a budget of 1.85 intervals.
- **C** (771636e): also the second fix above, and a skip applies after older samples.
- **D** (e8dd965): a budget of 2.25 intervals.

A cell has each run's uncorrected goodput and p50 recovery. Runs after the semicolon had `--max-speed 14000`. A alternated with B, and the unchanged controller with C. The commits also differ by unrelated work.

| Controller | Hops 2 to 5 on one core | Hop 1 on one core | Idle share of hop 1 |
| --- | --- | --- | --- |
| Unchanged (2e347c5, chosen) | 89/3, 85/1, 98/2; 91/3, 83/2, 90/2 | 89/5, 77/4, 91/4; 81/5, 92/6, 89/5 | 2 to 3% |
| A | 82/7, 69/11, 61/1; 98/3, 72/13, 86/4 | 103/10, 69/24, 87/2; 93/7, 81/24, 94/3 | 3 to 8% |
| B | 80/8, 70/2, 78/4; 79/2, 76/2, 70/2 | 93/3, 65/2; 94/7, 89/4 | 3 to 11% |
| C | 100/1, 84/3, 77/1; 97/3, 95/2, 94/1 | 83/3, 70/2, 77/3; 75/2, 83/2, 82/2 | 5 to 10% |
| D | 85/3, 102/3; 95/2, 85/1 | 73/4, 80/3; 82/4, 82/4 | 5 to 10% |

In A's second run, all four clusters stalled near the end of the overload, probably from the host, and one round aborted. Two entry-bound runs of B reached the script's time limit. No run had a violation.

C recovers within 3 rounds every time, but costs an overloaded entry about 8 points of goodput. Neither C nor D meets both targets more often than the noise explains, and each adds a second control law, so A to D are reverted.

In the model:

- Pacing by the throughput for every chain gave 3 to 12 stages only 53 to 68%. Skipped rounds lower the throughput, which lowers the target.
- Limiting a burst to 2 to 3 times the last size gave the deepest chains 78 to 80%.

Still open: three to eight oversized rounds open before throttling starts, and a round that opens just before its close is sealed almost empty.

## Small fixes for late openings and the onset

None of these is kept. In a trace of an entry-bound cluster, three rounds whose plan committed 410 to 430 ms into the 500 ms interval had at most a quarter of the usual size. By the code, the allowance needs two closed rounds of high demand, so it first applies to about the fifth round of an overload.

| Change | Description |
| --- | --- |
| Skip | Do not open a round if less than three plan commit latencies (a moving average, capped at half an interval) remain until its close |
| Extend | Instead, let a round that opens late admit for one shard commit latency after it opens, and hold early submissions that much longer |
| Hold | Exclude the time for which a submission was held from the member's send lead, since sending earlier cannot shorten it |
| Ratio | Apply a rise in slots per submission after one round, not two. A failover miscounts submissions, but does not change that ratio |
| Window | At least 2,048 uncommitted slots per replica, not 1,024 |
| Deadline | While throttled, refuse a queued submission half a commit latency later, since the seal is delayed by a whole one |

### Screening

These runs are not comparable with full ones: they had no ramp, an assumed peak of 6,500 onions/s, 20 s of overload and 8 s of recovery. Four entry-bound clusters ran side by side with 1,750 members and `--max-speed 14000`, and the variants rotated over the cores. A cell has each run's goodput in onions/s and p50 recovery; 16 is the end of the run. No run had a violation.

| Series | Variant | Runs | Mean goodput |
| --- | --- | --- | --- |
| 1 | Unchanged | 4,453/2, 4,904/4, 5,288/3, 5,484/0, 5,568/3, 5,440/4 | 5,190 |
| | Hold, Ratio | 4,409/0, 4,716/1, 4,880/3, 5,529/2, 5,428/4, 5,172/3 | 5,022 |
| | Hold, Ratio, Skip | 4,604/0, 5,044/4, 5,332/3, 5,683/3, 5,360/3, 5,373/4 | 5,233 |
| | Hold, Ratio, Extend | 4,460/2, 4,764/3, 4,873/2, 5,454/2, 5,283/4, 5,274/3 | 5,018 |
| 2 | Unchanged | 4,464/16, 4,715/0, 5,190/4, 4,960/6, 5,813/5, 5,140/4 | 5,047 |
| | Ratio, Skip | 4,432/16, 4,672/0, 5,252/4, 5,012/13, 5,439/4, 5,120/2 | 4,988 |
| | Ratio, Skip, Window | 4,394/16, 4,439/1, 4,850/5, 4,912/3, 5,450/5, 5,081/3 | 4,854 |
| | Ratio, Skip, Deadline | 4,526/16, 4,834/0, 5,019/3, 4,859/5, 5,500/5, 5,152/4 | 4,982 |

In each of the first two runs of series 2, the VM's CPUs waited about 400 s in total for the host's.

By difference, Skip gains 4%, Window loses 3%, and Extend and Deadline change nothing. Hold and Ratio together lose 3%, and were not separated. Skip was not run without Ratio.

### Full runs

The two builds alternated, with 1,050 and 1,750 members. Two mix-bound runs of the candidate repeated their ramp, and had 1,435 and 862. A cell has each run's uncorrected goodput and p50 recovery. Runs after the semicolon had `--max-speed 14000`. No run had a violation or an aborted round.

| Build | Hops 2 to 5 on one core | Hop 1 on one core | Mean goodput | At equal CPU speed | Runs that meet both targets |
| --- | --- | --- | --- | --- | --- |
| Unchanged (b672420, chosen) | 78/2, 91/8, 81/9; 81/1, 93/5, 93/3 | 70/2, 91/3, 82/2; 81/1, 88/2, 85/3 | 85% | 86% | 8 |
| Ratio, Skip (4b67ba1) | 92/9, 94/2, 100/0; 85/3, 83/3, 92/1 | 69/4, 98/3, 89/2; 84/2, 89/3, 85/2 | 87% | 88% | 10 |

The candidate had more goodput in nine of twelve pairs, but also the worst run, and it lost 1% in the screening. That is within the noise. Skip alone is the next thing to measure.

- The wrong guess was that an empty round is lost goodput. The bottleneck is idle for only 1 to 5% of the overload, so it works on the backlog meanwhile. With Window, fewer rounds were partly refused, and more were empty.
- Two p50 recoveries of 8 and 9 rounds, the unchanged build's, had a p90 recovery of 3. In the second, p50 was 1.4 s in the sixth round and 1.8 s in the eighth, against a baseline of 1.3 s. The cause of that second rise was not found.

## With the seal's wait and standby connections

Standbys doubled the writes of each new allowance, so a change by less than a factor of 2 now goes with the next write. Two series alternated, each with four clusters side by side on a 32-core VM without AVX-512.
A cell has each run's uncorrected goodput and p50 recovery. Runs after the semicolon had `--max-speed 14000`. No run had a violation or an aborted round.

| Series | Build | Hops 2 to 5 on one core | Hop 1 on one core | Mean goodput |
| --- | --- | --- | --- | --- |
| 1 | a63584b | 93/5, 89/0, 79/3; 92/3, 86/3, 84/3 | 96/3, 85/5, 77/15; 85/4, 92/3, 88/4 | 87% |
| | 4674ea9 (chosen) | 77/1, 77/3, 98/3; 79/2, 87/3, 90/10 | 89/1, 86/4, 84/1; 83/0, 84/2, 79/1 | 84% |
| 2 | 4674ea9 | 93/5, 85/1, 87/3; 90/2, 91/2, 91/0 | 82/3, 95/1, 68/0; 96/1, 90/1, 82/1 | 87% |
| | A throttled shard waits for late submissions too, and an allowance is written at once from a change of 1/16 (3a2c6d0, reverted) | 74/8, 89/3, 85/3; 82/1, 79/3, 95/3 | 63/3, 73/2, 102/2; 81/2, 84/2, 96/1 | 84% |

Series 1 suggested a regression, and 3a2c6d0 was meant to fix it. That was a wrong guess: one build differs from itself by as much.
Twelve earlier runs of these changes on the busy development VM gave 72 to 97%, with two below 80% and two recoveries above 5 rounds.

### Why single runs miss

- **The denominator varies more than the controller's margin.** One cluster's peak ranged from 3,568 to 5,413 onions/s. Four of the five runs of 4674ea9 below 80% have the highest or second-highest peak of their six.
  The peak is also a maximum over 6 s windows, so it is biased upward against a mean over 30 s.
- **A core's speed changes by a factor of 2.3 within a run,** from 10,700 to 25,200 X25519/s in one trace. At the low end, the load from before the overload took over 90% of the core, so the backlog could not drain. `--max-speed` removes only the fast periods.
- **No large loss is left to remove.** The bottleneck is idle for 1 to 7% of the overload. In an entry-bound trace, 4% of the proposed slots followed their seal. In a mix-bound profile, curve arithmetic had
  24% of the core during the onset and 25% later, and page faults 0.2%, which refuted the guess that the onset wastes time on them.

The controller has a mean of 86%, with a standard deviation of about 7, and no variant has measurably exceeded that. Showing 80% in every run needs a machine with cores of constant speed.
