# An AUC of 0.515, and a real leak beside it

## Problem

With 128 members, five runs of `hush-bench privacy` told a real live query from cover by its delay, with an AUC of 0.515 (0.503 to 0.527).
That could be a leak, an effect of members sharing a process, or chance. Two experiments were fixed before any data, on a VM at load average 50 to 200.

## The shared process: partly an artefact

One run of 1,400 rounds has 76,321 samples. Labels of later rounds are a placebo: they cannot cause a delay.

| Rank within a round and bucket | Label of the next round | Of this round | Of the previous round |
| --- | --- | --- | --- |
| Delay after the member's read of the offer | 0.498 | 0.506 | 0.509 |
| Time of the query on one clock | 0.497 | 0.500 | 0.504 |

The standard error is 0.0028, and up to 0.0034 if it allows for each member's samples being dependent. So 0.515 did not recur, and a smaller excess did.

The members share a poller, and the time from one member's read of its offer to the next member's is 21 µs after a real query, and 19 µs after cover (AUC 0.63).
A busy member thus gives its successors a later origin for the same send, and so shorter delays than its own. No front can see that origin.
The tool now ranks queries on one clock, and its standard errors are cluster-robust.

**That did not remove all of the excess.** Two further runs on one clock, of 1,400 and 1,050 rounds after the fix below, each gave 0.508: together 0.504 to 0.512, in 129,296 samples. Their recordings were not kept, so they have no placebo.
The randomized test below gives 0.499 and 0.502 for the same scenario's delay, together 0.496 to 0.505, which points to the shared process or to confounding. It does not cover the whole client.
One untested cause: a query that leaves before its selection is cover, so in a starved process the time can decide the label.

## One member in each process: a leak

`BenchmarkSendTimes` runs 16 processes against a fake entry and front on loopback. A coin makes each row or slot real, so chance is exactly 0.5. A real one costs four
key generations and a synced write. The operator measures the delay, the arrival's offset in the client's 2 ms tick, and the time since its own last write modulo 1 ms.
Each run has 28,800 samples and a standard error of 0.0034. Of 18 tests, one must be 0.012 from chance to count. The table has the farthest of each run's six.

| Scenario | Before | After |
| --- | --- | --- |
| Submission | 0.491, **0.487** | 0.509, 0.493, 0.506 |
| Query, honest front | 0.505 | 0.504, 0.497 |
| Query, after the front has sent the previous answer together with the offer | **0.466, 0.465** | 0.509, 0.503, 0.494 |
| The same with `GOMAXPROCS=1` | **0.544** | **0.519** |

On Linux, an idle Go runtime waits in `epoll_wait`, for whole milliseconds. A timer therefore fires a whole number of milliseconds after a thread last went idle, and
its lateness shows when the handler's work ended. Scheduling the send before that work, as the client did, does not help.

| Option | Result |
| --- | --- |
| A random delay on a Go timer | The phase survives: `TestObservableBatchDoesNotRevealTheEndOfEarlierWork` rejects it at p < 1e-30, as it does the old code |
| Spin, or `nanosleep` | On paper: a core, or a blocked thread, in a process with many members |
| Open rows only after the query has left | On paper: the front sends its answer a little earlier |
| **A `timerfd`, at a random instant of the tick** | Chosen. It costs a descriptor for up to 4 ms in each batch, and about 0.5 ms of mean delay on paper |

With one core, the handler's work still delays the read of the offer and the timer. [A later fix](bugs/query-time-on-one-core.md) makes the query wait. macOS and Windows were not measured.

## Wrong guesses

- I expected the placebo to show confounding. It was at chance.
- The first regression test passed on the old code. With several cores, another thread is already waiting when the work ends, so the test now uses one.
- [An earlier experiment](privacy-statistics.md#one-session-in-each-process) had looked for this effect in 20,261 submissions, and found 0.508 (0.497 to 0.520). It was too small.
