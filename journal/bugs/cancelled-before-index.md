# With Data saver, a shown text became `cancelled` after a loss

**Found by** a model that wrote none of the code, testing faults on a real cluster.

**Symptom.** The sender lacked the acknowledgement, a shard lost the record, and the sender cancelled. The recipient showed the text.

**Cause.** The answer `absent` arrived before the index that announced the loss, which a background client gets only every 32 s.

**Fix.** For a fragment with an unanswered attempt, `absent` is proof only once the indexes have reached the query's round. The query is repeated then. This also covers an answer that preceded the cancellation.

**Cost.** Such a cancellation can take one more index and one more query.

**Test.** `client.TestShownTextIsNotCancelledBeforeTheIndexOfItsLoss`.
