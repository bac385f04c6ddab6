# A post that was written again had another position and timer

**Found by** a model, as an independent tester.

**Symptom.** A post raced with an addition. The new member showed it after its answer, and without its timer. After a loss, members who read only the copy showed it late, and a new member showed such a poll without its votes.

**Cause.** A copy has the bytes of its original, so a reader took both from the copy's round. Profile files that were copied during a post did the same to their own post.

**Fix.** The author posts the first round and the timer separately, and readers bound both. See [agreement on actions](../action-agreement.md).

**Cost.** A new payload field, and one record for each 14 posts that are written again. A text that was written before a loss, or over a day before it was stored, is not shown ahead of a backlog.

**Tests.** `TestPostThatRacesWithAnAdditionKeepsItsPositionAndTimer`, `TestRetransmittedPostHasOnePosition`, `TestLostPostWithoutAnAcknowledgementKeepsItsPosition`, `TestFalseOriginHasBounds`, `TestPostThatRestoredFilesCompleteAgainKeepsItsTimer`.
