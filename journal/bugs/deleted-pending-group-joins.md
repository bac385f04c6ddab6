# A member who had deleted a pending group was listed in it

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A member asked to join a group, and deleted the pending chat. The admin accepted. The roster listed the member, who had no chat and could not leave. After another request, the posts since the first addition were missing, without a gap.

**Cause.** The deletion erased the author key and the channel of the welcome, although the request was still open.

**Fix.** The deletion hides the chat, and the member leaves once it has the roster. A new request shows the chat again, with the same author key. A restore recovers the hidden request from the profile log.

**Cost.** The profile keeps the group's ID and the request's keys, and logs them daily, until the request is accepted or refused. A declined request gets no answer, so they then stay.

**Test.** `TestMemberWhoDeletedAPendingGroupLeavesIt` and `TestNewRequestRevertsTheDeletionOfAPendingGroup` in `client` fail without the fix.
Three tests of requests with an erased key now erase it as earlier releases do, and keep their assertions.

**Later.** The deletion now withdraws the request, which the admin sees: `TestAdminSeesAWithdrawal`. A withdrawal on the link's own channel was rejected, because a used or revoked link is not read.
One channel for each request would cost the admin a reader for each. `TestRosterListsNoMemberWithoutAKey` runs random orders of requests, deletions and answers.
