# Dummy hints

## Problem

The entry sees who is online and the size of each bucket's index. The first design added a geometric number of dummies, with mean 2,
and expected a leak only to an entry that isolates a member. That guess was wrong. Additive noise averages out, so a passive entry can
correlate a member's presence with each bucket's size. Over a modeled day of 100 pairs among 16,000 members, it named 69 partners.
On paper, the signal in a run of a few hundred rounds is about one standard deviation per member, so the long model matters.

## Options

This was decided with 1 s rounds, and [revised](#rounds-of-500-ms) for 500 ms. `hush-bench privacy` evaluated all of these with the production sampler. "8 + 2" pads to 8, and then adds geometric noise of mean 2. The rounds are
those needed to tell which of two buckets a member writes to, at one write in 10 rounds. Cost is computed, for an otherwise empty bucket.

| Padding | MB a day | Found in a day; AUC | Rounds, isolated | Passive, 2.7 other writes | 8 others | 31 others |
| --- | --- | --- | --- | --- | --- | --- |
| None | 0 | 65%; 1.00 | 23 | 1,500 | 4,400 | 17,000 |
| 0 + 2 | 0.9 | 69%; 1.00 | 1,050 | 3,600 | 7,000 | 20,000 |
| 0 + 10 | 4.3 | 74%; 1.00 | 5,200 | 13,000 | 22,000 | 46,000 |
| 4 + 2 | 2.6 | 0%; 0.72 | 1,050 | 30,000 | 7,300 | 20,000 |
| **8 + 2** | 4.3 | 0%; 0.46 | 1,050 | 42 million | 15,000 | 20,000 |
| 16 + 4 | 8.6 | 0%; 0.53 | 2,100 | over a billion | 78 million | 26,000 |

The first three hit rates are equal within their error: all are limited by pairs that share both buckets.

Judged on paper only:

| Option | Why not |
| --- | --- |
| Two-sided noise | Its information falls with the square of the mean, but it beats geometric noise only above a mean of about 8 |
| Pad every bucket to the round's largest | It would hide the bucket at any load, but one flooded bucket raises every member's download |
| A fixed size, with overflow delayed to later rounds | It adds latency exactly in bursts, and clients rely on a hint being in its write's round |
| Large padding only for the foreground, which has the bandwidth | The entry also fetches the background indexes, which have per-round sizes |

## Decision

8 + 2. At equal cost, 0 + 10 is five times better against isolation and about twice as good in busy buckets, but it loses to a passive
entry within a day. Passive observation is free and invisible. Isolation denies service, and no option resists it: a member who writes in every round is
exposed after 6 rounds, or 24 under 0 + 10. That needs noise from the middle hops, which is not built.

With one background slot in 32 rounds, a background member measured 11.1 MB a day, even with its slot rate divided by overload. With one
in 64 it measures 9.0 MB, under the budget of 10. That leaves room for two more hints.

## Rounds of 500 ms

Twice as many rounds, each with 10 hints of 5 bytes and 6 bytes of protobuf framing, compute to 9.7 MB a day. Slots, signatures and pings
add about 4. So a round's index had to shrink from 56 bytes to 34.

| Change | MB a day saved, computed in this order | Cost |
| --- | --- | --- |
| One byte string and a packed count for each round | 0.9 | None |
| Hints of 4 bytes, and 4 for each channel in place of 16 | 1.7 | None in false matches: 8 candidates in 2^32, as 16 in 2^33 before. A fifth write in a round, or a second writer with the same ordinal, is found from the first reply |
| Padding 6 + 2 | 1.4 | See below |
| Hints of 3 bytes (on paper) | 1.4 more | About 65 false reads a day with 100 contacts, and a few Sybil members could fill a background member's slots with them |
| Coding the gaps between sorted hints (on paper) | 0.3 more | A bit-level format for 2 bits a hint |
| Ranges of 64 s in place of 32 (on paper) | 0.2 more | 16 s more for a background read |

The fifth byte had kept two writers' hints distinct, so that reads equal writes. With one slot a round that gains nothing: the first reply
gives the record count before a second read could start.

The model's figures below are in **seconds**, at equal write rates per second: the member writes once in 10 s.

| Rounds | Padding | Index MB a day | Found in a day; AUC | Isolated | Passive, 2.7 other writes a second | 8 others | 31 others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 s | 8 + 2, as before | 4.8 | 0%; 0.46 | 1,050 | 42 million | 15,000 | 20,000 |
| 500 ms | 4 + 2 | 4.3 | 0%; 0.80 | 2,100 | 1.5 million | 21,000 | 23,000 |
| 500 ms | 5 + 1 | 4.3 | 0%; 0.61 | 1,080 | 10 million | 22,000 | 19,000 |
| 500 ms | **6 + 2** | 5.7 | 0%; 0.49 | 2,100 | 430 million | 116,000 | 23,000 |
| 500 ms | 8 + 2 | 7.1 | 0%; 0.49 | 2,100 | over 500 million | 1.8 million | 23,000 |

Halving the padding with the interval is not enough, because a Poisson count's spread falls only with the square root. 6 + 2 is the least
that is no weaker than before in any column, so the minimum is 4, plus 4 for each second of the interval. The modeled day is harsher at
500 ms: its members write with the same probability in twice as many rounds.

Each AUC above is one simulation, with a standard deviation of 0.03. Reading 0.49 as no leak was wrong: the mean for 6 + 2 is 0.516.
[privacy-statistics](privacy-statistics.md) has the paired measurement, and the paddings that would lower it.

## Related leaks, found by reading

| Leak | Fix |
| --- | --- |
| The session counted a round's slots when the fill started. That instant adapts to the duration of real fills, and an entry could locate it by timing changes of the slot divisor | Count at a fixed time before the build |
| The entry asked the mailbox tier for a returning member's index from the exact round in which it had left. That links its reads to its previous session | Round the start down, by up to 1,023 rounds |

## The measurement

The first full run shared a machine whose load average reached 900. Only 400 of 679 rounds were recorded, with a quarter of the onions. The entry alone was at chance
(AUC 0.50 to 0.55), and the entry and exit found 91%. But the timing control found 1%, with an AUC of 0.64, so its null result meant little. It had
assumed a read within two rounds of the write, and presence outweighed single messages. It now removes a moving mean and uses the measured lags, and the
tool prints the number of overloaded rounds. In the next complete run, which had none, that control found 39%. The two changes and the lower load were not measured separately.
