# A restore forgot the reports that followed the backup

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** The restored profile did not list such a report, and said nothing. Its case continued, but the member got no resolution and no proof.

**Cause.** Only the profile held a report's secret and acknowledgements.

**Fix.** Each submitted report is copied, encrypted, to a mailbox of its own, with no bucket and no hint. The address follows from the identity key, the day and an index. After its replay, a restored profile probes each day up to the first empty mailbox. Each probe has a random time within an hour, unless the member asks for a refresh.

| Rejected design | Reason |
| --- | --- |
| An entry in the profile log | It would follow the report, in the reporter's bucket and at the address of their other entries |
| Secrets that derive from a counter | They return the answers, but neither the acknowledgements nor a deleted message's evidence. A restored profile could use one twice |
| One mailbox for a day's copies | The exit could link those reports. For that reason, a restored profile [begins a new series](second-restore-loses-report.md) of indexes |

**Cost.** About five more writes for the report of a short text, in spare slots, for which a one-shot `hush report` stays online. A one-shot `hush reports` first reads for up to 10 s. The exit can pair a copy with its report, and sees it read within hours of a restore in some bucket, or at once after a refresh. A stolen backup also reads later reports.

**Limits.** A copy expires after 30 days, and earlier releases wrote none. Copied files search only once the log shows that they are old, and a report of theirs before then can share a copy's mailbox.

**Tests.** `client/report_copy_test.go`, `cmd/hush/testdata/restore_reports.txtar`, `browsertest.TestRestoredPageRecoversALaterReport`.
