# A handover left a request pending for good

**Found by** a model, as an independent tester.

**Symptom.** The only admin appointed a successor and left, with an unanswered request to a shared link. No admin had that request, and it stayed `pending`.

**Cause.** An admin who lost its role left each such request to the others. An admin reads only the requests since its promotion.

**Fix.** It returns a request unless another member has been an admin ever since. It first reads the link up to the change, as it does its own.

**Cost.** None.

**Tests.** `TestHandoverReturnsASharedRequestThatNoOtherAdminHas`, `TestFormerAdminReturnsASharedRequestThatItHadNotRead`, `TestAcceptanceThatFailsAfterAHandoverReturnsItsRequest`.
