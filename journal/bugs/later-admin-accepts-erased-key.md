# A newer admin accepted a request whose author had erased its key

**Found by** a model that wrote none of the code, testing [the earlier fix](request-with-erased-key.md).

**Symptom.** A member missed its removal, and used the link of an admin whom its version did not list as one. It then learned of the removal. The admin accepted the request, so the roster listed a member who stayed `removed` and got no post.

**Cause.** The member erased the author key of a request that could still be accepted. It cannot believe that admin's refusal, and a withdrawal would race with the acceptance.

**Fix.** A removed member keeps its author key and reads the answers while such a request is unanswered. It accepts only the welcome of an addition after its last version, so an older welcome, or one to a branch that lacks the removal, readmits nobody.
Readers ignore its statement that the membership has ended if a later change has added it. Without that rule, the statement removed the member again, as did each restore of an earlier backup.

**Cost.** A declined request has no answer, so the key and one watched channel stay until the member asks again or deletes the chat. The author key alone opens no post.

**Test.** `client.TestRemovedMemberKeepsTheKeyOfAnOpenRequest`, whose four variants fail without the fix.
