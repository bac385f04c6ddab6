# An admin admitted a request that another had declined

**Found by** a model, as an independent tester.

**Symptom.** One admin declined a request to a shared link. Another then ran `accept-all`, which added the requester. A decline through an admin's own link also left that member's earlier request to a shared link listed.

**Cause.** A decline ended only a listed request, and not a pending addition. The change waited only for known records of that channel, and for at most 32. Declines beyond 64 unsent ones were never written.

**Fix.** An addition waits until the channel has been read through the round of its approval, and fails if a decline precedes that. Further declines wait in the group's record, and a decline covers the member's earlier requests, also one to another admin's own link. After an absence of over 30 days, in which a decline may have expired, an admin no longer lists its older shared requests.

**Cost.** In Data saver, an addition through a shared link takes one further read.

**Tests.** `TestStoredDeclineEndsALaterApproval`, `TestDeclineEndsTheEarlierRequestsThroughSharedLinks`, `TestDeclineEndsARequestThatItsMemberHadMadeThroughAnOwnLink`, `TestAdminWhoMayHaveMissedAnExpiredDeclineAdmitsNobody`.
