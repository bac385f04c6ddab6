# A query's time showed whether the previous one was real (partly open)

**Found by** [the project's own measurements](send-timing.md).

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

**Still open.** Handling that takes over 17 ms of the only core can outlast the wait. No fixed wait bounds every device, and one that adapts to the handling would show it.
macOS and Windows were not measured. These effects are statistical and depend on the scheduler, so no deterministic test shows them.
