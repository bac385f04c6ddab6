# Opening a round late

## Problem

Refusals around failures, and across sites, came from skipped rounds. A round was skipped if the third round before it was still undecided at its close time, 1.5 s after that round's.
Reading the code showed two more losses:

- A round that opened just before its close time reached the shards after it. It was empty, and still took one of the three places.
- A receipt's submission age left out the wait for the round to open. Members took that wait for their own delay, and sent up to a round early until the estimate decayed.

## Options

| Option | Result |
| --- | --- |
| More undecided rounds | [Reverted earlier](sites.md): three are the promise |
| Move refused submissions to the next round | An onion and its tag are bound to their round |
| Open late without a limit | On paper: after a stall, stale rounds take all three places, and the current one waits for another decision |
| Open up to two thirds of an interval late | Chosen. The previous, the current and the next round then fit. The last third is for the plan's way to the shards |

A throttled network does not open late, because its members have no slots to save. The governor counts a late round as it did a skipped one.

The cost: a member whose round is skipped anyway learns so one interval later, and its message then misses one more round.

## Result

200 members, with three pauses of a whole hop for 1.5 to 1.7 s, and one of the rounds group's leader. One run each, on a machine with a load of 130 to 200.

| | Skipped rounds | Refused | Send to read p99 |
| --- | --- | --- | --- |
| Before | 3 | 4.7% | 2.5 s |
| After | 1 | 2.4% | 2.6 s |

The p99 is set by the messages in the stalled rounds, which this does not help.

## Opening the waiting rounds in order

With a tenth of the CPU time withheld, 23 to 29% of the writes were refused. There were two causes: skipped rounds, and late rounds that were sealed before their submissions had been admitted.

**Skipped rounds.** A round may now open up to five intervals late, oldest first. Three rounds are still the most that are undecided, and a submission gets no receipt while it waits, so the first promise is unchanged.
The objection above, that stale rounds take all three places, holds only if the backlog cannot drain. So the lateness is at most eight times the margin by which the mean delay is below three intervals. Beyond that, or if the network is throttled, the opener skips as before.

| Option | Result |
| --- | --- |
| Always open in order | On paper: at a delay of over three intervals, as many rounds are skipped, and every other is 2 s later |
| Open in order while the third fastest of eight rounds takes under three intervals | In the model, heavy jitter raised the median decision from 1.45 to 1.8 s, and refused as much |
| The same with the mean of 16 rounds | At that jitter the median is 1.6 to 1.75 s. At full size, behind a starved replica, ten consecutive rounds opened 1.3 to 1.8 s late |
| A lateness of at most four times the margin | A jitter of 250 ms refused 4 to 12%, as without the change |
| Eight times | 1 to 5%. But the mean lags a sudden delay. With slow links, 0.86 of the texts of `TestSlowLinksLeaveRoundsOpenToSubmissions` were timely, against 0.96, and one run in 15 failed |
| Also no backlog after four slow decisions in a row, and a wait of one interval while a commit takes over 100 ms (chosen) | 2 to 10% in the model. That test has 0.96 again, and at least 0.83 in 20 runs. Either rule alone left it at 0.85 and 0.93. [The model's table](overload-signal.md#the-model) has the rest |
| A wait of four intervals | A stall of 2.5 s still refused a tenth of the 20 s around it, in some runs |
| Run more rounds, and withhold their receipts until at most two earlier ones are undecided | On paper. It keeps the wording of "within three rounds of a receipt", but not the published limit on undecided rounds |

**Early seals.** At full size, rounds that opened 100 to 350 ms late had 45,000 to 52,000 of 57,000 writes. Their 2,400 to 3,600 held submissions enter a replica's queue together, and the seal waited at most 200 ms.
It now waits while the queue makes progress, or the previous round is unsealed, for up to two intervals.

On real processes, 2,500 members on `low` met six pauses of a whole operator, of 1.5 to 2.5 s, in 70 s. This is one run each, on a machine with a load of about 70.

| | Refused | Send to read p50; p99; longest |
| --- | --- | --- |
| Commit 4d3d27e5 | 2.66% | 1.70; 4.35; 5.5 s |
| After | 0.03% | 1.80; 4.60; 5.2 s |

So the gain is in slots, and not in latency: the rounds after a stall wait for the backlog, which is mostly cover.

At full size, on noisy machines, the chain took 1.0 to 1.3 s for about 20 s. Rounds then stayed 0.2 to 0.8 s late, and under 2% of the writes were refused. A late round's last seal followed its opening by about 300 ms, against 110 ms after
the close of a timely one, and that keeps the next rounds late. Admitting held submissions to the shard's log before their round opens would remove the difference, but changes the shard's state machine.
