# Forward sends parts of a photo that the page has not shown

**Found by** a model, as an independent tester.

**Symptom.** Receive a picture of 600 by 1,300 pixels with something in its last 180 rows, and forward it without opening the viewer. Those rows are never on the screen, and leave as the forwarder's own.

**Cause.** A bubble crops a photo to an aspect ratio between 0.7 and 2.5, and the dialog shows no picture.

**Fix.** None: the bug is open.

**Test.** `browsertest.TestForwardDialogShowsAPhoto`, an expected failure.
