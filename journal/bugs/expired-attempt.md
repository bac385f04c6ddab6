# A post is shown twice when its author returns after a month

**Found by** a model that wrote none of the code.

**How it showed.** The author quit before the acknowledgement, and wrote the post again 34 days later. A reader who had deleted it showed it again.

**Cause.** The mailbox answers `absent` for an expired record, so the author writes again. The reader's duplicate mark had expired after 32 days.

**Fix.** Deleting another member's text leaves a tombstone that never expires, so the second copy is dropped. If the author cancels instead, the text becomes `held`.

**What failed.** Holding every text whose attempt was over 30 days old. That also stopped a text that had never been stored, and `TestAbsenceAndBackupPastRetention` failed.

**Cost.** About 50 bytes for each deleted or disappeared incoming text, for good. A tombstone is a hash, and names no conversation. A reader on an earlier release still shows the second copy.

**Test.** `TestExpiredAttemptIsShownOnce`.
