# Forward hides the end of a text

**Found by** a model, as an independent tester.

**Symptom.** Open **Forward** on "The meeting is at 7". The author edits it to "The meeting is at 8", 8 line breaks and a threat. The dialog shows the first line in an otherwise empty box, with a scroll bar. After **Send**, a report of the threat is `verified` against the forwarder.

**Cause.** `.report-preview .evidence` is at most 16% of the screen high, and `renderPreview` does not flatten line breaks as `renderEvidence` does. The dialog covers the bubble.

**Fix.** None: the bug is open.

**Test.** `browsertest.TestForwardDialogShowsTheEndOfAText`, an expected failure.
