# An automatic unpinning names an admin to a member who lacks the post

**Found by** a model, as an independent tester.

**Symptom.** Pin a post, admit a member, and let the author delete the post for everyone. The new member reads that the admin unpinned it. So does any member after **Delete for me** on the deleted post.

**Cause.** `isAutomaticUnpinning` needs the post's row at each display, and a new member has only the pin's copy.

**Fix.** None: the bug is open.

**Test.** `client.TestAutomaticUnpinningNamesNoAdminToANewMember`, an expected failure.
