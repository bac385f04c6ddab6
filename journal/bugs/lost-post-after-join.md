# A post that the servers had lost stayed `delivered`, and was not written again

A model that wrote none of the code found this on real processes, restoring every server.

**Cause.** A copy under the current key would reach members who had joined since, so none was written. Nor was one if the author had left or lost the right to post.

**Fix.** The copy is sealed under a key of the post's own version, which members keep for 30 days. A post that its author cannot write again becomes `held`. So does one whose author lost that right before a new member had its copy. A member who learns that it had posted on a superseded version writes those posts again too.

**Cost.** A new payload, which earlier releases ignore. After a wipe, all of a former member's posts of 30 days become `held`, although most were read.

**Test.** `TestLostPostReachesOnlyTheMembersOfItsRound`, `TestLostPostOfAFormerPosterIsHeld`, `TestPostsOnBothSidesOfALostChangeAreShown` and `TestPostThatANewMemberCannotGetIsHeld` in `client`, which fail without the fix.
