# Controlling overload at the entry

## Problem

At three times its capacity, the network must keep 80% of its peak goodput and recover within five rounds. A failover, which also makes rounds slow, must throttle nobody. The limit of three undecided rounds is not enough: if three rounds hold more than `round_timeout` of work, they abort.

Every number here is from the queueing model in `internal/entry/governor_test.go`, not from a cluster: 1, 2 or 6 equal first-in-first-out stages, 1 s rounds, and a configured capacity of ten times a stage's throughput. With a fixed quota, its goodput at ten times the capacity is 0. With the governor it is 1.00 of the throughput.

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
