# Messages that disappeared under the report's dialogs lost their evidence

**Found by** a model, as an independent tester.

**Symptom.** Of three photos whose timers ended under the dialog, two cases had no file. An edited text that disappeared during the choice of its versions could not be reported at all.

**Cause.** The client held the file of one previewed message. The page loaded the evidence only after the choice of versions.

**Fix.** The client holds 20, which is the most that the page selects, and the page renews them while its dialog is open. The page loads the evidence of each message's first and last version before the first dialog, and the others' during it.

**Cost.** Up to 20 files in memory, for 15 minutes after the dialog.

**Test.** `client.TestEachFileThatDisappearsAfterItsPreviewIsReported` and `browsertest.TestEachShownContentIsReportedFromThePage`.
