# A reporter missed a resolution, and kept `overdue`

**Found by** three models that wrote none of the code, testing reports, storage and the operator's tools.

**Symptom.** A case was closed after 30 days, or its resolution was lost in a rollback of the mailbox tier. The reporter showed `overdue` permanently, and its proof said that a closed case was ignored.

**Cause.** A mailbox whose records have all expired numbers the next one 0. The client noticed that only if the record count fell, and one verdict had been replaced by one resolution. After a rollback the count did not change either, the client ignored the announced loss, and moderation had forgotten the reporter after one write.

**Fix.** A probe reads the last answer again, and compares its write ID. A missing or different record, or an announced loss, causes a resend. A report becomes overdue only after the client has read the indexes that could announce a loss, and after such a resend has brought nothing. Moderation keeps each reporter's newest answer, and repeats it for a resend.

A first version read from index 0 once the verdict was 30 days old. It missed a resolution that had expired before a later record. That version also deleted stored answers after a year, which only moved the bug.

**Cost.** About 80 bytes for each filed report, permanently, and one more lookup and write in the intake. The table belongs to state machine version 3, whose first command copies the waiting reporters into it.

**Tests.** `client.TestResolutionAtTheIndexOfAnExpiredVerdictIsRead`, `client.TestReportIsResentAfterAnAnnouncedLoss`, `moderation.TestResendGetsTheAnswerThatItsReporterMissed`, `state.TestAnswerOfVersion2IsStoredAndOutlivesItsCase`.
