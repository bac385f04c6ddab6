# A new member read a post that the admin's history showed before the addition

**Symptom.** An admin accepted one member, posted, and accepted another 2 s later. The second member read the post, which the admin saw above that addition.

**Cause.** An own post kept the position at which it was queued, although it waits for pending changes.

**Fix.** A post is ordered by the round that completed it, for its author too, and a change by its own round.

**An overtaken post.** A retried post precedes its author's later one, even across an addition. Ordering it after the addition would invert its author's order, and stop-and-wait would slow every post.
So it now goes only to the members of that position. The superseded channel cannot carry it, because that is closed after 72 s and may have a removed reader.
The entry is completed on a private channel, so that cancellation and the send policy apply as usual, and is then retransmitted sealed. That costs one more write.
The retry of a held post still goes to the members of its own time.

**Test.** `client.TestAdminsHistoryShowsAPostAfterTheAdditionOfItsReaders` and `client.TestOvertakenPostReachesOnlyTheMembersOfItsPosition`.
