# A second restore lost a report that was made just after the first

**Found by** a model that wrote none of the code, testing restores on a real cluster.

**Symptom.** A member restored a backup, ran `hush report`, and restored the backup again. The report was missing, with its proof and its resolution.

**Cause.** A restored profile did not know the day's next index for [a report's copy](restore-forgets-reports.md). It wrote none until its probes of that day had ended, which takes up to an hour for each earlier copy. The command had exited by then.

**Fix.** Each replay begins a new series of indexes, and enters it in the profile log. A copy is written at once, also during the replay, and a later restore probes each series. The entry is written whether or not there is a report, so it identifies no reporter.

| Rejected design | Reason |
| --- | --- |
| Probe the day at once when a copy waits | The exit would see the day's earlier copies read just after the new report, and could link them |
| Use the backup's next index | Two copies would share a mailbox, with the same result |

**Cost.** One more log entry for each replay, and one more probe for each replay of the last 30 days.

**Tests.** `client.TestSecondRestoreRecoversAReportFromJustAfterTheFirst`, `client.TestSecondRestoreRecoversAReportFromDuringTheReplay`.
