# A restored admin admitted a removed member

**Found by** a model, as an independent tester.

**Symptom.** An admin restored a backup from before its group, 33 days after a removal. Its link added the removed member.

**Cause.** A checkpoint of the profile log had the roster without the removal tags. The test also showed that an admin did not read the shared links of an imported checkpoint until the group's next change.

**Fix.** A checkpoint holds the snapshot that a welcome would, and importing one starts its links. Tags from several snapshots are merged.

**Cost.** 8 bytes in a checkpoint for each removed member.

**Tests.** `TestRestoredAdminKnowsTheRemovalsBeforeItsCheckpoint`.
