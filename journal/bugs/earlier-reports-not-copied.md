# A restore lost the reports of an earlier release

**Found by** a model that wrote none of the code, testing upgrades on a real cluster.

**Symptom.** A member made a backup, reported a message, upgraded, and went online. A restore of that backup lacked the report.

**Cause.** Only the first complete attempt of a report queued [its copy](restore-forgets-reports.md).

**Fix.** An upgraded profile queues a copy of each report that is open, or was submitted in the last 30 days. One is written at each start, and the others at random times, so that the exit cannot link them.

**Cost.** About five writes for each such report, once. The exit can pair the copy that follows a start with the buckets that write a log then.

**Test.** `client.TestRestoreRecoversTheReportsOfAnEarlierRelease`.
