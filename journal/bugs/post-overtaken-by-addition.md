# A new member read a post from before its acceptance

**Found by** a model that wrote none of the code.

**Symptom.** An admin accepted one request, posted, and accepted another 2 s later. The second member read the post.

**Cause.** The post waited for the first member's snapshot, and the second addition was proposed as soon as that was stored. Posts wait for a proposal, so the post was written under the later key.

**Fix.** An approval stores the admin's sequence number. It is proposed only after the texts with lower numbers have left the outbox, and the later texts wait for it.

**Cost.** Approvals with a text between them cannot share a change.

**Test.** `client.TestNewMemberGetsExactlyThePostsAfterItsAcceptance`, which fails without the fix.
