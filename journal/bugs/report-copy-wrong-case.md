# A reported file missed its case

**Found by** a model, as an independent tester.

**Symptom.** A pinned file that was downloaded after another member had joined never reached its report. After an `expired` follow-up, the file was uploaded under a seed that moderation lacked. The files of 8 resolved cases preceded that of the only open one. From reading, a case with the verdict `entry_fault` never got its file, and an upload that the member had chosen waited for a cover upload after a loss.

**Cause.** The copy was tied to a message's ID, which changes for a pin, and to the newest report, whatever its answer.

**Fix.** A download extends each copy with the same franked digest. `rankReport` chooses both the seed and the order of the uploads. See [the report's copy](../report-copy-routes.md).

**Cost.** A copy's record has the new optional field `Source`.

**Test.** `client.TestReportOfAPinGetsAFileThatIsDownloadedAfterAnAddition`, `TestCopyStaysWithTheOpenCaseIfItsFollowUpExpires` and `TestCopyOfAnOpenCasePrecedesThoseOfResolvedCases`.
