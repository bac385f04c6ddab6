# A padding level that follows the load

## Problem

Every bucket was padded to 6 hints, and a burst puts 16 in it, so the entry read real counts. Even at the mean load, the rare rounds above 6 added 0.07 to
the index size analysis's AUC in 30 days. Live reads add a second size for each bucket and round, the segment's, which must reveal nothing more.

## Options

| Option | Result |
| --- | --- |
| A fixed level of 10 | Enough at the mean load, and useless in a burst |
| A fixed level of 38 | Computes to 32 MB a day for a background member |
| Estimate the load from the published sizes, on paper | It would reveal nothing new. But a size below the level says nothing, so the level would have to fall until buckets overflow |
| A robust statistic of the buckets, such as the median, on paper | It depends on which bucket a write is in, so an isolating entry could use it. The plain total does not |
| The level tracks a moving average of the noised total | Built first, and replaced. See below |
| **The same average, with hysteresis and a floor** | Chosen |

The total hides each write's bucket, but not that somebody wrote. A level that tracks it flips between two values all day, and the entry can correlate the flips with
who is online. On paper, that separates writers from silent members by 9 standard deviations in 30 days, among 16 buckets. It is a new leak, which an analysis of
sizes above the level would never show.

So the level changes rarely. It is 10 up to a quarter above the mean load. It rises when the average passes the planned load, to cover an eighth more. It can
fall only every 256 rounds, and only if the load is under two thirds of the plan. A total 6 deviations above the average replaces it at once. At 4 deviations, noise alone computes to five
false rises a day. The noise is binomial, with a deviation of 8: Laplace noise of equal Fisher information has twice the variance and long tails, and integers keep replicas equal.

A first guess was that the leak grows with the square root of the chance of overflow, which would have needed a level of 12 at the mean load. The old model's figures show that it is linear,
because the geometric noise hides a single overflow. So `mean + 4 sqrt(mean) + 3` is enough.

## Measurements

`go test ./internal/bench/privacy -run '^$' -bench Month -benchtime 6x` simulates 30 days of 100 pairs among 1,000 members in 16 buckets. It subtracts the AUC of a control with the same writes
and noise, whose level is never reached. The level lags by three rounds, as it can in control. The entry knows each round's level.

| Load | Added AUC at a fixed 6, three runs | Following the load, six runs | Hints in an index | Changes of the level |
| --- | --- | --- | --- | --- |
| Mean | 0.046, 0.082, 0.065 | 0.0000 to 0.0003 | 8.0, now 12.0 | 0.5 |
| A sudden burst of an hour each day | -0.004, 0.023, 0.037 | -0.0001 to 0.0005 | 8.4, now 13.2 | 71 |
| A constant burst | 0.53, 0.48, 0.48 | -0.0001 to 0.0002 | 17.5, now 40.2 | 1 |

Daily bursts lower the first column only because they add noise to this analysis, which does not weight rounds. What the times of the level's changes say about who writes is not measured.

## One size for two consumers

Control sizes the index, and a publisher the segment, each from its own count. Both call `ComputeSize` with the number of writes that name the bucket, before any deduplication,
because control removes repeated hints and a shard removes repeated write IDs, and a writer controls both. The level is in the round's Open command, because no publisher has the total.
Each bucket has its own stream of noise, so that a publisher can draw only its own. An Open without a level replays as before (`TestReleasedControlLogReplaysUnchanged`).

## Retried writes

A member retries a write until it is acknowledged, about once in 4.5 rounds. By withholding replies, the entry could always turn one write into many samples. Aborting rounds now does the same,
because segments leave before the decision. It gives no second sample of a round, and costs every member that round.

| Entry | Rounds to tell which of two buckets, at a fixed 6 | Following the load |
| --- | --- | --- |
| Withholds replies, at the mean load | 43 million | Over a billion |
| The same, in a burst | 2,300 | Over a billion |
| Also fills both buckets to the level, at the mean load | 490 | 490 |
| Also drops all other onions | 200 | 200 |

An aborted round does not update the load. An entry that aborts every round from a burst's start therefore keeps the level low, but gains less than by isolation.

## Why more padding does not stop an active entry

Each hint per round costs every client 0.69 MB a day, and doubling the noise only doubles the rounds that the entry needs. In the model, whose writes are independent, an isolating entry needs 37 rounds
for a member who writes once a second, and 430,000 for one in 100 s. [The threat model](../docs/threat-model.md#index-sizes-and-isolation) has the other rates.
