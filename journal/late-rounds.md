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
