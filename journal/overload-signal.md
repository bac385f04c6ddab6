# One load signal

## Problem

Three controllers each took a late write round for an overload. The governor throttled members, the read capacity fell by a quarter, and the planner then refused every upload for 32 rounds.
At full size, uploads stopped for 40 s after the loss of a site, and needed over 4 minutes after a restart of every server. With a tenth of the CPU time withheld, 7 to 14% of them ended.

A delay has three causes, and only load falls with the rounds' size:

| Cause | Evidence | Response |
| --- | --- | --- |
| Load | The delay rose with the demand, or small probes are fast | The lanes yield, and then the slot allowance falls |
| An outage or a failover | Rounds of a size that was fast time out, or a few finish late | None |
| Slow machines or links | The delay persists at an unchanged demand, and probes are slow too | None. The limit of three undecided rounds sheds in proportion |

## Design

The governor alone judges the write rounds, and gives the lanes a `LoadSignal`. A lane controls only the load that the writes do not feel: a pass that is far longer than the write rounds of its time.

- **The delay excludes a late opening,** which is the delay of earlier rounds. It had made each stall count several times.
- **An unchanged demand is throttled only after 17 consecutive rounds of over 2.25 s,** or 5 of over 3.3 s. Throttling cannot raise the goodput then, and only lowers the delay. If five smaller rounds are still too slow, five probes of a quarter of the size follow, whose median becomes the base delay unless it is low.
- **A timeout counts as load** only if the round was 1.5 times the usual size, or followed a commit of over 5 s. A chain that has lost 30 times its throughput commits nothing, and so looks like an outage.
  So from the fourth timeout, one round in three is a small probe. A timeout directly after its commit is load.
- **Lanes yield to a share, and never to zero.** Reads keep 1.5 pages for each submission. Uploads keep one chunk for 24 writes, for 32 if rounds are skipped, and for 128 under a slot allowance or saturated reads.
  A class's own passes take it below its share only if five in a row come close to failure.
- **A new leader** starts from 1.5 times the lanes' last sizes, and cuts nothing for its predecessor's rounds.

## The model

`network_model_test.go` in `internal/role/entry` runs the real governor, opener rule and lane controllers in virtual time. Five hops share their time among the classes, with the sizes and times of the alert, and saturate at 2.5 times its load.
Members repeat failed reads and chunks. *Jitter* is a log-normal delay of the last seal, with a tenth more work. The runs with a tenth withheld had a median of 343 to 406 ms there.
The model has no entry CPU, no handshakes, and no client backoff. With the old controllers it showed the full-size symptoms without being fitted to them, but for the restart, whose 4 minutes were the clients' backoff.

Each cell is the range of five seeds. Rates are multiples of the alert, and *drain* is the time from the disturbance's end until no chunk waits. Refusals of a failover are of the 20 s around it.

| Disturbance | Figure | Commit 4d3d27e5 | The signal alone, at commit 38b8a2a2 | Final: also [late rounds in order](late-rounds.md#opening-the-waiting-rounds-in-order), and the longer tolerance |
| --- | --- | --- | --- | --- |
| A stall of 2.5 s, and a new leader | Refused; reads; drain | 8 to 10%; 0.55; 26 to 49 s | 8 to 10%; 0.89; 0 s | 0%; 0.88; 0 s |
| An outage of 70 s | Throttled rounds after it; drain | 8; 24 to 26 s | 0; 24 to 26 s | The same |
| A restart of 15 s | Limited rounds after it; drain | 4; 8 s | 5; 12 to 13 s | The same |
| Jitter of 150 ms | Refused; uploads | 0.4 to 3.3%; 0.9 to 1 | 0.4 to 3.7%; 1 | 0 to 0.8%; 1 |
| Jitter of 250 ms | The same | 7 to 11%; 0.03 to 0.46 | 6 to 12%; 1 | 2 to 10%; 1 |
| Jitter of 350 ms | The same | 12 to 22%; 0.01 to 0.14 | 11 to 18%; 1 | **9 to 16%**; 1 |
| Jitter of 450 ms | The same | 21 to 25%; 0.01 to 0.06 | 19 to 29%; 1 | **22 to 26%**; 1 |
| 1.3 s more delay | Writes; reads; uploads | 0.53; 0.6; 0.03 | 0.67; 0.96; 1 | 0.7; 1; 1 |
| Twice the load | The same | 2; 1.7 to 1.8; 0.3 to 0.9 | 2; 1.5 to 1.6; 2 | 2; 1.7; 1.8 to 2 |
| Three times | The same | 2.5; 1.7; 0.05 | **2.15**; 1.65; 1.1 to 2.3 | **2.2; 1.4 to 1.6**; 1 to 1.4 |
| A third of the CPU time, for a minute | The same; drain | 0.83; 0.56; 0.04; 35 s | **0.72**; 0.48; 0.4 to 0.9; 5 to 18 s | 0.79; **0.4**; 0.5; 20 s |

Under real overload, the uploads that now end cost the writes up to 14%, and the reads up to 30%. Every such run ends its throttling within 5 rounds.

## What failed

| Attempt | Result |
| --- | --- |
| A lane's pass may take twice the write rounds' delay, without a bound | On starved cores that exceeded the lane's timeout. Every read round failed for 20 s, and none cut the capacity. The excess is now at most 2 s |
| Every timeout at an unchanged demand is an outage | After a loss of 16 times the throughput, rounds timed out for 40 s. Slow commits between the timeouts now show the load |
| An unchanged demand tolerates 16 rounds of over 1.5 s, but only 4 if the last took over 3 s | The model had no starved worker. At full size, one took 1.5 s for each peel for about 4 s. The samples arrived after it had recovered, and started probes at a fifth of the demand, with an allowance of 13. That happened three times in one run |
| Reads get 1.5 pages for each submission only while the write rounds take under 0.9 s | After a restart at full size they took 1 to 1.2 s, the capacity grew by 15% in each pass, and 60% of the pages were refused for 20 s |
| A single slow pass may cut a class below its share | With every server stalled for a tenth of the time, passes took 2.5 to 4 s at any size. Uploads stayed at about 500 chunks a round, of 1,400, and 34% ended during the stalls |
| Probe as soon as an unchanged demand is throttled | It ends the throttling of a fixed delay after 28 rounds, and not 41. But every episode at full size was a starved machine that recovered, and the probes refused three quarters of the members for up to 13 rounds |
| A replica that was behind raises its allowance by a sixteenth in each round, to the end | After starved cores had returned, members were shown as throttled for 35 s more. After 16 rounds without late reads it now rises by a quarter, which computes to 17 s from an allowance of 8. Only a unit test has shown that |
| Any demand that has once been carried counts as unchanged | In a drain at full size, boosts were half of 105,000 writes. They ran unthrottled for 40 s, while 30% or more of all submissions were refused. A demand with a fifth of boosts now gets no tolerance |
| The count of slow rounds survives the end of throttling | The small rounds after an overload started probes, and the recovery took 16 rounds |
| Uploads grow as reads do, while their own passes are fast | In the model this was harmless. At full size, with the old controllers, a backlog reached 5,300 to 7,800 chunks a round, and pages took 2.5 to 4 s in place of 1.2. Uploads now exceed their share by an eighth in each pass, and only while the delay is under 0.9 s |
| A cut starts from at least half of the capacity, in case few lanes have joined | Reads fell from 1.7 to 1.3 under a sudden overload. Ignoring the rounds of an earlier leader covers the same case |
| Tell slow machines from load by their measured CPU time, on paper | It misses links, disks and the entry, and needs every operator's reports |
| Raise the base delay without probes if the demand is unchanged, on paper | A slow ramp would then never count as load, and boosts would keep their slots while ordinary members were refused |

## The recovery of `hush-bench overload`

Neither the old nor the new controllers recovered within 24 rounds. The guess had been that the entry's core had no spare time. A trace showed that the rounds were normal within 3 to 6 rounds, but that only 30% of the records still came by live reads.

The benchmark's members all shared one bucket. One round of retried writes raised its [padding level](padding-level.md) from 100 to 763. A segment holds 256 rows, and dummies compete with real ones, so two thirds of the records
needed the mix until the level fell, at least 256 rounds later. With eight buckets the level was 80, and every record came by a live read.

On a quiet 32-core machine with one bucket, the old and the first new controllers ran side by side. With hops 2 to 5 on one core, the goodput was 70 and 101% before, and 68 and 80% after. With the entry on one core it was 77, 65 and 65% before, and 65 and 59% after.
So the new ones gain nothing there, and may lose a few points. With more buckets, the machine had a fifth of its CPU time withheld, and only one of eight runs ended within 3 minutes: the final controllers, with 82% and a recovery of 8 rounds.

The benchmark now has buckets for its message rate. The limit remains for a network whose buckets get about ten times a burst's load. Preferring real rows, or capping the level, would reveal a bucket's count, and was not done.

## What stands in the way

| Obstacle | Measurement | What would remove it |
| --- | --- | --- |
| At most three rounds may be undecided, so a mean decision of over 1.35 s skips rounds, whatever the controllers do | The model refuses 14% at 1.8 s, and 30% at 2.2 s. At full size, with an eighth of the CPU time withheld, the median decision took 1.44 s, and 20% of the writes were refused | Faster decisions, or a longer `round_interval_ms` |
| An onion and its tag are bound to their round | | The entry could announce that only every second round opens, since a phone on `low` uses only one in two. That changes the slot schedule |
| A fixed delay of over 2.25 s still costs one series of probes | 39 to 43 throttled rounds, against 70 to 78 | A direct measure of each round's work |
