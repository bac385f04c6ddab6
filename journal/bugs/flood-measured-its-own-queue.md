# After an outage, the flood's verdicts measured the generator

**Found by** a model, as an independent tester.

**Symptom.** After a restart of every server in the full-size alert, the flood's verdicts took about 50 s. On one machine, reports filed 10 to 20 s after an outage of 40 s had a median of 13.5 s, and those of ordinary members 3.5 s.

**Cause.** A flooding member has slots for about 5 reports a second, and served its oldest first. The open-loop schedule had queued those of the whole outage, so each later report waited for them. Moderation was not behind.

**Fix.** The member starts its newest report first, and the backlog gets every remaining slot. The summary splits each `flood_verdict` at the report's first slot, into `flood_slot_wait` and `flood_write_to_verdict`.
The slots, the schedule and the count are unchanged. More flooding members would also have hidden the queue, but their cover would have changed the load.

| Seconds, one run of the same outage | p50 | Maximum |
| --- | --- | --- |
| `flood_verdict`, filed 10 to 20 s after the restart | 1.9 | 2.2 |
| `flood_verdict`, filed 10 to 20 s into the outage | 58 | 71 |
| `flood_write_to_verdict` of those | 1.7 | 2.3 |

**Cost.** The outage's own reports wait longer than before, so `flood_verdict` across an outage is not comparable with earlier runs.

**Test.** `summary.TestFloodStagesAddUpAndCountEveryReport` and `load.TestNewReportOvertakesTheBacklog`.
