# An ignored requester's texts stayed delivered after it upgraded and asked again

**Found by** a model that reread [the first release's limits](release-1-contacts.md). It was reproduced in the simulation.

**Symptom.** A member on the first release asked an upgraded member for contact, and wrote texts. Days later it upgraded, asked again and was accepted. The earlier texts were never shown, and stayed `delivered`.

**Cause.** An acceptance fails the texts that were too old to be shown, from the round of the first request on. The first release keeps no such round, so none was failed.

**Fix.** A repeated request of such a conversation covers all of its texts.

**Cost.** None.

**Why the request itself stays ignored.** Its record equals a forgery by a member and one hop, and the first release keeps no link with which to repeat it. The owner could only wait for a later proof by keeping, and reading, a channel for each unauthenticated request. Until the requester asks again, its state is that of a declined request.

**Test.** `client.TestTextOfAnIgnoredRequesterOnRelease1FailsWhenItAsksAgain`.
