# Cancel did not stop photos that were being prepared

**Found by** a model, as an independent tester.

**Symptom.** Send and then Cancel closed the dialog over an empty chat, and all six photos left. From reading, so did a file that was removed from the list during the submission.

**Cause.** A submission did not know that its dialog had closed.

**Fix.** Closing aborts a signal. `openSendDialog` checks it before each call, and cancels the messages that the submission has queued. Files, voice notes, forwards, polls and edits all use that dialog. A report's dialog stops before its next report.

**Cost.** None. A message that was already delivered gets a toast.

**Test.** `browsertest.TestDialogSendsOnlyWhatTheMemberHasSeen`.
