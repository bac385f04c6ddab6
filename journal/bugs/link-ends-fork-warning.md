# One member's change of branch ended the warning of a fork

**Found by** the client's model, in `groupLosses/6100303`.

**Symptom.** A fork's branches had no admin in common. A member who was no admin moved to the other branch through a link, and that branch's admin lost its warning, although the fork remained.

**Cause.** Every member who adopted a snapshot withdrew its branch's claim. That is right only if the others can follow through a version check.

**Fix.** A member withdraws the claim only if it, or the snapshot's author, is an admin of its branch.

**Cost.** After moves through links, the warning stays until every member has posted.

**Left.** The seed also needed a [warning for a member who joins after the fork](joiner-of-forked-group.md).

**Test.** `client.TestMemberWhoChangesBranchesThroughALinkEndsNoWarning`, which fails without the fix.

**Later.** [Certified rounds](../group-resolution.md) leave no warning to end, because every member resolves the fork: `TestForkResolvesAfterTheAuthorOfTheLostChangeHasLeft`.
