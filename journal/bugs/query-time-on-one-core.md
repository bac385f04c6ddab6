# A query's time showed whether the previous one was real (partly open)

**Found by** [the project's own measurements](../send-timing.md).

**Symptom.** On one core, a front that sends an answer together with the next offer can tell from that offer's query whether the answer held a record: AUC 0.519. Separately, 128 members in one process gave 0.508.

**Cause.** The query was due 3 ms after the offer, while the only core could be opening and storing the record. With 60 key generations for a record instead of 4, which stands for a slower device, the AUC is 0.575.

**Fix.** A query is due no sooner than 20 ms after any answer or outcome. The front sent those frames itself, so the wait tells it nothing. An offer that arrives during the handling is read late, and gets the same due time.
That covers the front that sends its answer a little earlier, which opening rows after the query would not.

| `BenchmarkSendTimes/held-answer`, `-member-cores 1`: AUC of the delay | Before | After | Standard error |
| --- | --- | --- | --- |
| `-message-keys 60`, 1,200 rounds | 0.575 | 0.498 | 0.004 |
| The default of 4 keys, 2,400 rounds | 0.497 | 0.500 | 0.003 |

Each pair ran once, at the same time, at load averages of 50 to 200. The second did not reproduce the 0.519. The other five measurements of both runs with the fix were at chance too.

With the fix, two runs of `hush-bench privacy` with 128 members, one bucket and 1,400 rounds gave 0.501 and 0.502, each ± 0.006. They had no counterpart without the fix, so they do not show that it removed the 0.508, whose cause stays unknown.

**Cost.** A query whose offer comes with or just after an answer or outcome leaves up to 17 ms later.

**Test.** `session.TestQueryWaitsAfterEveryAnswerAndOutcome`.

## Longer handling, and submissions

Handling that took over 17 ms outlasted that wait. A model that was fixing this also found that shorter handling shows: the entry runs the fronts, so it can send an answer just before a submission is due, and time the submission.

**Cause.** On one core Go runs one goroutine at a time, and preempts it only after 10 to 20 ms.

**Fix.** A session raises a `GOMAXPROCS` of 1 to 2. The kernel can then preempt the handler for any read or send.

| `BenchmarkSendTimes`, `-member-cores 1`: AUC of the delay | Before | After | Standard error |
| --- | --- | --- | --- |
| `held-answer`, a query, `-message-keys 1500` | 0.932 | 0.546 | 0.012 |
| `timed-answer`, a submission, `-message-keys 300` | 0.898 | 0.742 | 0.015 |

Each ran once, at load averages of 35 to 50. `-member-cores 1` now confines the process to one core. For the first table it only set `GOMAXPROCS`.

**Cost.** The library changes a setting of the process, which then no longer follows changes of its CPU limit.

**Test.** `session.TestBusyHandlerDoesNotHoldTheOnlyThread`.

## Still open

The kernel lets the handler finish its time slice, so both figures stay above chance.

| Attempt | Result |
| --- | --- |
| Handle records on a thread with `SCHED_IDLE` | In smaller runs, 0.505 for the query and 0.548 for the submission, but each run had a measurement over 2.5 standard errors from chance. Rejected: on a busy device that thread would starve while it holds the profile's lock |
| Handle an answer only after the next query | On paper: the front sends a second offer, or times a submission. It also adds up to a round to each read |
| Start no handling shortly before any send | On paper: it bounds only short handling. Replies and indexes must be handled just before a submission, which they fill, and the entry chooses their time too |

`session.TestFrontCannotStartHandlingWhileASubmissionIsDue` is an expected failure. It shows the overlap; only the benchmark shows the delay. macOS and Windows were not measured.
