# Two intervals that excluded chance

## Problem

In one full-size run of `hush-bench privacy`, index sizes had an AUC of 0.564 (0.514 to 0.614). In another, arrival order had 0.508 (0.503 to 0.512).
The command keeps no recording, so neither run could be analyzed again. The new runs below used 6 cores and at most half as many members.
The code that saved their recordings, and the drivers of the large simulations, are not committed.

## Index sizes: chance, on top of a much smaller leak

An index has max(writes, 6) hints plus independent noise, so only a round with more than 6 writes can leak. In a real run with 100 pairs and 16 buckets, 3 of 3,520 indexes had more.

The AUC of 100 pairs is too noisy to show that. So each simulation was analyzed twice with the same noise from the production sampler: with its writes, and without their effect.
At 800 rounds, the difference has a standard deviation of 0.0013, against 0.0295 for either AUC.

| Writes | Members | Simulations | Added AUC | Standard error |
| --- | --- | --- | --- | --- |
| Those of the real run, 220 rounds | 8,000 | 2,000 | 0.0017 | 0.00005 |
| Modeled, 800 rounds | 16,000 | 2,000 | 0.0010 | 0.00003 |
| A day | 1,000 | 200 | 0.016 | 0.0005 |
| A week | 1,000 | 12 | 0.040 | 0.005 |
| 30 days | 1,000 | 6 | 0.072 | 0.017 |

The leak explains 0.001 of the 0.064. Without any leak, 3.2% of the full-size simulations were at least that far from 0.5. The three runs printed 12 rankings by the entry;
if those are independent, at least one such result has a probability of 32%. The interval was right, and the result is consistent with chance.

But the threat model's 0.49 for a day was also a single draw, and it hid a real effect. The command now gives each padding the same seed, and prints a control whose minimum is never reached. A test asserts the 0.001.

| Padding | Added AUC in a day | Background MB a day (limit 10) | Rounds that an isolating entry needs, at 1 write in 10 s |
| --- | --- | --- | --- |
| **6 + 2, kept** | 0.016 | 9.7 | 4,300 |
| 7 + 1 | 0.004 (24 simulations) | The same mean size | 2,200 |
| 7 + 2 | 0.003 (24 simulations) | 10.4, computed | 4,300 |

7 + 1 is also weaker in a burst, where the leak is far larger: 38,000 rounds against 45,000. No minimum removes the cause, which is that an index can grow.
That needs a fixed size with deferred overflow, which [dummy-hints](dummy-hints.md) rejects on paper.

## Arrival order: a confounded test

The test pooled all residuals, which are a submission's position less the mean of the member's adjacent ones. It also reported the greater of AUC and 1 - AUC, so the direction of the 0.508 is unknown.

As a null control, the labels were shifted by one or two rounds in each direction. One such control gave 0.513, which is 7 standard errors from chance. The main cause was the second submission after an absence:
in that run, only 39% of those had a positive residual, and 34% were real, against 27% overall. Rounds differ in both respects too. The entry sees absences directly, so this is no information from timing.
A busy generator misses more rounds, which fits an effect that appeared only at full size.

The test is now stratified by round and by a preceding absence, and keeps the direction.

| Members, pairs, seed | Samples | Pooled | Stratified | Standard error, stratified |
| --- | --- | --- | --- | --- |
| 8,000, 100, 12 | 19,432 | 0.5030 | 0.5030 | 0.0049 |
| 8,000, 800, 13 | 129,808 | 0.5004 | 0.5031 | 0.0018 |
| 4,000, 1,000, 14 | 217,864 | 0.4994 | 0.5001 | 0.0014 |
| 7,000, 1,000, 15 | 209,712 | 0.4998 | 0.5012 | 0.0015 |
| 8,000, 400, 16 | 71,093 | 0.5017 | 0.5023 | 0.0025 |
| 6,000, 1,000, 17 | 186,735 | 0.5014 | 0.5012 | 0.0015 |
| All | 834,644 | 0.5004 | 0.5013 | 0.0007 |

| Control, on those recordings | Pooled | Stratified |
| --- | --- | --- |
| Shifted labels: intervals that exclude 0.5, of 24 | 4 | 0 |
| Shifted labels: the largest deviation, in standard errors | 7.0 | 1.9 |
| Every real submission moved back by 0.2% of its lane: AUC | 0.510 | 0.514 |

So the old interval was invalid by more than the disputed 0.008, and the new test is more sensitive. That does not prove the cause of the original result: with the true labels, the two tests differed by at most 0.003.
The combined figure is 1.9 standard errors above 0.5, and all six runs are above it, so an effect of about 0.001 remains possible. Builds and simulations shared the cores during these runs.

Not supported: the guess that members who send later fill more slots. Permuting the labels within each member has an expected AUC of 0.5005 and 0.5002 in the first two recordings.

## One session in each process

A shared process could also hide a leak. So 24 processes each ran one session against the session tests' fake entry, on loopback with 200 ms rounds. Each made a slot real with a probability of 0.5, which excludes confounding.
Half of them also generated two keys and synced a file for a real slot. Over two runs and 20,261 submissions, the arrival time had an AUC of 0.494 (0.486 to 0.502).

Go's timers on Linux wait whole milliseconds, so a fill could shift the phase of the send. A classifier on the time between arrivals, modulo 1 ms, had 0.508 (0.497 to 0.520) on held-out processes.
Neither is significant. This was not the whole client, nor a slow or single-core device.

## The run with 4,000 members

`hush-bench privacy --members 4000 --buckets 4` gave the figures that [the threat model](../docs/threat-model.md#measurements) summarizes. It starts real node processes with the default parameters, and 4,000 real clients. Each is online half of the time, in independent periods of 160 rounds on average.
The members of 100 pairs and of 100 groups of four send in one round of ten, and pairs often answer. It records 800 rounds, and then 200 in which every live answer is corrupted.
An observer fetches each operator's input with that operator's own certificate. A tap in the clients records each live query as its front receives it, and does the corrupting.

These figures are from one run, with 7.0 million onions and 33,325 messages. Live reads delivered 75% of the records. The 32-core VM was shared and at times overloaded, and the network
skipped or lost 421 further rounds, which makes small timing leaks harder to see. The clients share one process and have in-memory profiles, so this does not measure timing on a member's own device.

### Finding the pairs

An analysis is given one member of each pair or group, and ranks the others. *Found* means that the partner, or one chosen group member, ranks first. Chance is 0.025%.
*AUC* is the probability that it outranks an unrelated member, and chance is 0.5. Parentheses hold 95% confidence intervals.

A *control* repeats an analysis with a leak. For the mix, cover slots and dummy hints are deleted from the recording. For live queries, the vectors are unmasked, those of cover are left out, and a real query takes twice as long.

| Adversary | Analysis | Found | AUC | Control's AUC |
| --- | --- | --- | --- | --- |
| Entry | Correlated slot counts | 0% | 0.50 (0.45 to 0.56) | 0.68 |
| | Correlated order of arrival | 0% | 0.51 (0.46 to 0.57) | In a unit test |
| | Intersection of online rounds | 1% | 0.52 (0.47 to 0.58) | 0.95 |
| | Presence against the index sizes of the other's bucket | 0% | 0.52 (0.47 to 0.58) | 0.98 |
| | Correlated query delays | 0% | 0.44 (0.39 to 0.50) | 0.65 |
| | Correlated query bits | 0% | 0.47 (0.41 to 0.53) | 0.90 |
| Entry, on groups | Intersection | 0% | 0.46 (0.41 to 0.52) | 0.89 |
| | Queries that select the same broadcast rows | 0% | 0.49 (0.43 to 0.55) | 0.97 |
| Hops 2 to 4, if told which sessions are one member's | Session lifetimes | 1% | 0.52 (0.47 to 0.58) | 1.00, on pairs who connect together |
| | The same, on groups | 0% | 0.46 (0.41 to 0.52) | |
| | Segment sizes | 0% | 0.53 (0.47 to 0.58) | As for index sizes |
| Entry or a middle hop, on pairs who connect and disconnect within 20 rounds of each other | Intersection | 57% (47 to 66) | 1.00 | |

One hit in 100 occurs by chance in one analysis of 40, and both rows with one use the same presence data.

The entry and the exit together find who was online at every write to an address, and who had just returned at its mix reads.

| Rounds | Found | AUC |
| --- | --- | --- |
| 100 | 1% (0 to 5) | 0.69 (0.63 to 0.75) |
| 200 | 7% (3 to 14) | 0.87 (0.83 to 0.91) |
| 200, corrupting every live answer | 7% (3 to 14) | 0.90 (0.87 to 0.93) |
| 400 | 37% (28 to 47) | 0.99 |
| 800 | 98% (93 to 99) | 1.00 |
| 800, on groups, with a weaker analysis | 3% (1 to 9) | 0.63 (0.57 to 0.69) |

The intersections depend on how often members come and go. Longer sessions slow them, and do not stop them.

The other operators hold nothing that names a member. To check that, the tool searches every 16th round's inputs, at every offset, for the member keys, tags, signatures and ephemeral keys
that the entry received. It finds them in all 438,452 of the entry's inputs, in none of those of hops 2 to 5, and in none of the mailbox tier's 4,922 operations.
The nodes' logs (at the default level), `/metrics` and `/status` hold no message text, member key, fingerprint or mailbox address, in raw, hexadecimal, decimal, base32 or base64 form.

### Real or cover

An AUC outside 0.45 to 0.55 fails the run. A query is ranked within its round and bucket, and compared within its session.

| Classes | Measurement | Samples | AUC | Control's AUC |
| --- | --- | --- | --- | --- |
| Real and cover queries | Size | 225,317 | 0.500 (0.497 to 0.503) | 1.00 |
| | Delay after the offer | 225,317 | 0.501 (0.498 to 0.504) | 0.76 |
| | Delay of the next query | 222,543 | 0.499 (0.496 to 0.502) | 0.76 |
| | Share of set bits | 225,317 | 0.499 (0.496 to 0.502) | 1.00 |
| | Distance from the previous query | 225,317 | 0.500 (0.497 to 0.503) | 0.93 |
| The same, with corrupted answers | Changes in slots and queries over the next 6 rounds, pooled over rounds | 58,508 | 0.501 (0.492 to 0.510) | 0.94, counting real slots as the exit does |
| Real and cover submissions | Order of arrival at the entry | 209,869 | 0.502 (0.499 to 0.506) | In a unit test |
| Reports of a sender with 99 cases, and of senders with one | Time until the reporter has the verdict | 2,500 | 0.503 (0.480 to 0.525) | |
| | Time of a verification through the console | 2,500 | 0.503 (0.480 to 0.526) | |
| | Fragment count, and size of the signed answer | 2,500 | 0.500 | |

The tool also compares a session's first 6 rounds separately, and reactions within a round, which this run did not. [Another entry](send-timing.md) follows up the query delay.
