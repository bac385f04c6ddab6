# An old backup returned a read text after 33 runs

**Found by** a model, as an independent tester of the [record of shown texts](../shown-texts.md).

**Symptom.** One disappearing text stayed unread, and each later one was read in a run of its own. A backup that was over 30 days old then showed the first of those again.

**Cause.** Each run opened its own register, and only 32 above the unread text stay in the log.

**Fix.** A run continues the newest such register under a new key, up to 128 texts. The continued one no longer counts.

**Cost.** While an earlier text stays unread, a reading logs up to 1.2 KB.

**Test.** `client.TestOldBackupReturnsNoTextThatWasReadInManyRunsAfterAnUnreadOne`.
