# "Report again" counted as a second reporter

**Symptom.** A member raised a report from `spam` to `threat`, and the console showed two reports. A moderator takes that for two members.

**Cause.** A repeated report has a new secret, so that its answers and its proof are its own, and moderation counts secrets.

| Option | Result |
| --- | --- |
| Reuse the first secret | Both reports would share an answer address, by which the exit links them, and a stored answer |
| Name the first report's secret | It proves more than is needed: a false claim can only lower its own reporter's count |
| Do not count a follow-up | The status subtracts a hidden case's count from the verified reports, so the rest would show a moderator that it was reported |
| **Count the follow-ups too, and subtract them in the console's responses** | The order of arrival does not matter |

**Fix.** `ReportAttachments.is_follow_up`, which the client sets unless each of its earlier reports was rejected or expired.

**Cost.** Two bytes in a follow-up. A restored profile that reports again before it has found its earlier report still counts twice.

**Tests.** `TestRepeatedReportIsAFollowUpOnlyOfACountedOne`, `TestFollowUpIsNoFurtherReporter` and `TestScripts/attachments`.
