# Short runs logged no checkpoint, so a restore lost a group

**Found by** a model that wrote none of the code, with runs of about 20 s on days 12, 24 and 35.

**Cause.** A run looked for due checkpoints once, in its first rounds, and next after 10 minutes. After an absence, the group's changes were still unread at that moment, so its version was unknown.

**Fix.** A checkpoint that has to wait is tried again every 2 s. Deleting a chat also removes its notices, which named a chat that no longer existed.

**Test.** `client.TestShortRunsAfterAbsencesLogACheckpoint`, `TestDeletedGroupLeavesNoNotice`.
