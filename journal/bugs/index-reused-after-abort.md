# After an accepted loss that ended with an abort, a shard reused record indexes

**Found by** a model that wrote none of the code, testing the fixes of accepted losses.

**Symptom.** Control and a shard were rolled back, and the last round before that had aborted. A post that was written after the recovery was `delivered`, and a reader never showed it.

**Cause.** A shard took a gap in the decisions for a loss only if its own topology had `accepted_loss_round`. Control resumed as soon as it had that topology, and its first decision reached the shard up to a second before gossip did. A commit would have halted the shard until then, but an abort names no shard. So the shard numbered new records below the reader's cursor.

**Fix.** Control sends the round of its last loss with the decisions. A shard that is behind that round records any gap, whatever its topology says.

**Cost.** One field in the stream and in the shard's command, within state machine version 3.

**Test.** `TestShardThatLearnsOfTheAcceptanceLateReusesNoIndex` in `internal/role/mailbox`.
