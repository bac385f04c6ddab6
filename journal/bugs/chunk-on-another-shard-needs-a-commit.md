# A chunk on another shard needed a commit within 400 ms

**Found by** a model, as an independent tester, by reading. The stalled download was not reproduced.

- **Symptom:** After a shard was added, a slow log or a distant quorum could stop the downloads of older chunks.
- **Cause:** `ReadChunks` closed the round before every answer, although only "absent" needs that. A timeout then skipped the shard for 3 s.
- **Fix:** A lookup first asks the other shards without a commit. A late commit no longer makes it skip those calls.
- **Cost:** With several shards, the answer "absent" takes one more round trip.
- **Test:** `TestChunksOutlastADrainAndAnAddedShard`
