# `hush reports` timed out while moderation was down

**Found by** a model that wrote none of the code. It was reproduced on a real cluster.

**Symptom.** With one report that had no verdict, the command printed nothing for its whole `--timeout` of 2 minutes. It then printed the list, and failed with "the connection is online".

**Cause.** It could not tell an unread verdict from one that did not exist, because a refresh probed only reports with a verdict. So it waited for every verdict.

**Fix.** `RefreshReports` probes every submitted report. The command then gives moderation 10 s, lists the reports, says that a verdict is missing, and succeeds. `hush report --wait` still waits for the verdict.

**Cost.** One more read for each such report.

**Test.** `cmd/hush/testdata/reports_outage.txtar`.
