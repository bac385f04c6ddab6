# A new member read a post that the admin's history showed before the addition

**Symptom.** An admin accepted one member, posted, and accepted another 2 s later. The second member read the post, which the admin saw above that addition.

**Cause.** An own post kept the position at which it was queued, although it waits for pending changes.

**Fix.** A post is ordered by the round that completed it, for its author too, and a change by its own round.

**What stays.** A post that its author's later post has overtaken precedes that one, even across an addition.

**Test.** `client.TestAdminsHistoryShowsAPostAfterTheAdditionOfItsReaders`.
