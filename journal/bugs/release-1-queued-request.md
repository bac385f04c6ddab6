# An upgraded client sent the first release's queued request, which was ignored (partly open)

**Found by** a model that wrote none of the code, testing upgrades on a real cluster.

**Symptom.** The first release queued a request offline. After both members had upgraded, the owner ignored it, and the requester stayed pending without a notice.

**Cause.** The request was sealed [without a proof](release-1-contacts.md) of the member key.

**Fix.** The upgrade raises a `request_unproven` notice for each unanswered request, which says to ask again. That recovers or fails the earlier texts.

**Why it is not repeated automatically.** A request is encrypted to the link's key. The first release keeps only the ciphertext and a hash of that key, so the profile cannot seal another.

**Cost.** The notice also appears for a request that its owner did receive, until the answer.

**Test.** `client.TestUpgradeAsksToRepeatEachUnansweredRequest`. `client.TestRequestOfRelease1IsShown` is expected to fail.
