# Finding the tests that fail by chance

## Problem

CI refused three submissions for failures that a second run did not repeat. A hung test cost an hour, and a hung fuzz target had no limit.

## What is random

| Tests | Source of chance |
| --- | --- |
| `TestModel` | None: a seed determines the keys too, and `TestSeedDeterminesEveryRecordOfAModelRun` checks that |
| The client's other simulations | Fresh keys, and the client's random choices |
| Property tests and fuzz targets | A fresh seed in each run |
| Package `failover` | Its time is virtual, but keys and the order of goroutines differ. Latencies vary by hundreds of milliseconds between runs |
| Networks and browsers | Real time |

The upgrade scripts shift the clock to their archive's date. A search found no other fixed date that a test compares with the present.

## Repetitions

All ran on 32 cores that others shared, at load averages of 30 to over 100.

| What | How often | Failures |
| --- | --- | --- |
| Each fuzz target without a simulation or a network | 100,000 or 150,000 inputs | 0 |
| `FuzzPayload`, `FuzzGroupEnvelope`, `FuzzResend` | 53,000, 53,000 and 85,000 inputs, from five empty caches, or four for the last | 0, after [the first](bugs/paired-payload-without-seed.md) |
| The two targets of `inputfuzz` | Over 45,000 inputs each | 0 |
| Property tests outside package `client` | 5,000 cases instead of 100 | 0 |
| The client's quick tier | 7 times, and its 858 fastest tests 15 or 20 times more | 0 |
| The quick tier of the other packages, except the commands, `session` and `simulation` | 5 times | 0 |
| The 20 newest browser tests, and package `chunkstore` | 8 and 10 times | 0 |
| `session`, `transport`, `dataflow`, `replica`: 3 to 5 copies on two cores | 6 to 15 times | 1: a test with a replicated network timed out on its share of a core |
| [The test of a suspension](bugs/suspension-test-stale-tracker.md): 12 copies on one core | 25 times each | Every copy |
| Package `failover` | 18 times, and six tests at least 6 times more | 2 tests |

Both failures of `failover` were faults of the product, in changes that had passed once:

- `TestTwoSlowReplicasDelayOtherShardsByOneCommit` failed 4 of 19 runs. A seal waited three slow commits for a slow replica's empty lane.
- `TestSlowLinksLeaveRoundsOpenToSubmissions` needs a share of 0.7. Its mean fell from 0.96 to 0.86 with [the longer hold of late rounds](late-rounds.md), and it failed about 1 run in 15. After the fix, 18 runs had 0.80 to 1.00, with a mean of 0.95.

`TestReadRoundsEndSoonAfterTheLossOfASite` has the next smallest margin. Its last 69 runs passed, but 9 took 1.74 to 1.85 s of the permitted 2 s, and the others at most 1.63 s. The cause of that second mode is not traced.

## What worked, and what did not

- The values that a test logs tell a regression from an old rare failure. 14 runs of each version all passed, and their means differed by 0.09.
- In a bisection with 9 runs for each commit, the first failure was four commits after the cause. A trace of the worst run showed the cause.
- Copies that share one core found a race in seconds that 30 plain runs had missed. With a whole network they only starve it.
- From an empty cache, CI spends most of its 2,000 inputs on minimizing: `FuzzPayload` adds 2 inputs to its corpus, and 63 with `-fuzzminimizetime 20x`. Long runs should set that flag. CI does not, because it would find more faults by chance, in submissions that did not cause them.

## Limits of time

`.ci/run` gives each test process 14 minutes on 32 cores, and up to an hour on fewer. `TEST_TIMEOUT` replaces that. `go test` ignores `-timeout` while it fuzzes, so `timeout` ends a target.
The slowest package was `client`, with 374 to 434 s, because `TestModel` waited for the sequential tests. It now has its own process. The release archives are built beside the linters.

The race tests take 4,700 s in 8 processes. Eleven would save about 160 s, and a separate pool for the client's simulations about 90 s, both on paper. Both add load beside tests with deadlines, so neither was built.

## A sample that outlasted its erasure

An external check of erasure once found 1 of its 35 samples of a record file on disk after 40 days. Its log was lost. A run that searched for the file's 16,573 windows of 32 bytes found one, which five records shared, as they do an address. It was in Pebble's manifest, on the shard to which they had moved.
[That limit is documented](../docs/replication.md). A sample hits such a window in about 1 run in 100, so it is the probable cause.
