# A departure was shown as a removal

**Found by** a model, as an independent tester.

**Symptom.** An admin returned to a backlog of 60 posts. Its log said that a member who had left was removed, and its links did not admit that member. An absence of over 30 days did the same.

**Cause.** The change that confirms a departure overtakes the posts, and a reader took each member whose departure it had not read for removed.

**Fix.** The change says who is expelled. The event waits for the earlier posts, and a departure that is read later replaces it.

**Cost.** The event of a confirmed departure appears only once the backlog before it has been read.

**Tests.** `TestDepartureBehindABacklogIsNoRemoval`, `TestExpiredDepartureIsNoRemoval`.
