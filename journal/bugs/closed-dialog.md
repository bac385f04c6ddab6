# Closing a dialog hid the result of its call

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** Escape during a backup gave no file. Cancel during a slow New invite or Suspend took effect with no message.

**Cause.** A dialog resolved when it closed, and its error went to a form that was no longer displayed.

**Fix.** The caller gets the result of a submission in progress, and an error after the closing is a toast.

**Cost.** None.

**Test.** `browsertest.TestClosingTheBackupDialogStillSavesTheFile`, `browsertest.TestCancelDuringACallShowsItsResult`.
