# Where a node is judged slow or dead

## Problem

Six places judged "slow or dead", and five estimators each smoothed in their own way. An [earlier pass](sites.md#one-package-for-these-rules) moved three of the first and most of the second to `internal/base/health`.

## What remains

| Place | Now |
| --- | --- |
| Failure detector, overload, sites, outliers, recovery, slow workers | `health` |
| A task's overdue timeout | Moved to `health`. `dataflow` keeps the timers |
| Hedged calls, retries, stalled stripes, stragglers | Their six timeouts are derived from the detector's |
| Share hedges | `transport.Hedge`, with no timeout of their own |
| The entry's eviction | Reads the detector, the outlier level and the recovery state. Its timeout when isolated is the detector's |
| The member's watchdog | Uses `Estimator` and the detector's delay. It is no `Detector`, because a member has one connection and no other peers to compare |
| The governor, seal timing, usual task sizes | `Estimator` |
| Three decays by half-life: silences, idle workers, the heap's peak | `health.Decay` |
| The padding level's average | Kept apart: it is replicated state, and so in integers |
| Raft's election timer, a front's query window | Kept apart: one is part of the consensus simulation, and the other limits load and judges no node |

## The governor's rules

Each of 53 conditions, bounds and terms of `governor.go` was removed in turn. The governor's tests passed without 19 of them. Each of those has a purpose that the
model's loads do not reach, such as a wrong clock or a round that aborted early, so each got a test and none was deleted. All 53 mutations now fail a test.
