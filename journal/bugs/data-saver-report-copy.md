# Data saver never uploaded a reported file

**Found by** a model, as an independent tester.

**Symptom.** After 16 days online the copy was still `waiting`, and the member was told that it can take days.

**Cause.** The copy replaces a cover upload, and the background schedule sent none.

**Fix.** A cover upload that is a day overdue leaves in the background too. `hush reports` now explains each copy's state. See [the report's copy](../report-copy-routes.md).

**Cost.** Data saver takes 0.4 MB more a day (computed).

**Test.** `session.TestOverdueCoverUploadLeavesInTheBackground`.
