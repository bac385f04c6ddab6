# A member's reaction erased another's revoked one

**Found by** a model, as an independent tester.

**Symptom.** After a restore of the servers and a removal, the admin reacted to a post. The removed member's reaction was then gone, and could not be reported.

**Cause.** `withdrawActions` erased every void action on the target, and a revoked one is void.

**Fix.** It erases only the member's own.

**Cost.** None.

**Test.** `client.TestOwnReactionKeepsAnothersRevokedReaction`.
