# Calls to a chunk store named no shard, and moderation's search could miss a moving chunk

**Found by** a model, as an independent tester, by reading. Neither was seen on running processes.

**Symptom.** If a node moved to another shard, a caller with the other topology could import chunks into the wrong store, even the draining one that then removed them, or be told that they were absent.
Moderation asked all shards at once, so it could ask the new owner before an import and the source after the removal.

**Fix.** Each call names its shard, and another shard's node refuses it. Moderation asks the draining shards first, which adds one round trip while any drains.

**Tests.** `chunkstore.TestStoreRefusesCallsForAnotherShard` and `moderation.TestReportedFileIsFoundDuringItsHandover`.
