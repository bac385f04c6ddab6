# An edit of a pinned post's caption hid its file from new members

**Found by** a model, as an independent tester.

**Symptom.** After an edit to 4,200 bytes, a new member's pin had the text and no file, and nobody was told.

**Cause.** An edit had the limit of a text, 8 KiB. A pin's copy with a file has that of a caption, 4 KiB, and dropped the file.

**Fix.** `EditMessage` refuses a longer caption, as `SendFile` does. A longer edit that the fourth release stored still loses its file in a copy, until its author edits it again.

**Test.** `client.TestEditOfACaptionHasTheLimitOfACaption`.
