# A shard's rollback did not announce the chunks that it had imported

**Found by** two models, as independent testers.

**Symptom.** A shard was restored from before it imported a drained shard's chunks. The accepted loss covered only the rounds since the backup, so those files were never uploaded again.

**Cause.** An imported chunk keeps its upload round. The count of imports that would have shown the loss was in a marker that was rolled back with the store.

**Fix.** The count is in [the record at control](../chunk-holdings.md). If control is rolled back too, the source's export serial shows it. Each step of a handover waits for two more commits.

**Tests.** `chunkstore.TestRollbackAnnouncesTheChunksOfALaterHandover` and `mailbox.TestHoldingsUpdateNeedsTheCurrentRecord`.
