# An admin accepted a request whose author had erased its key

**Found by** new seeds of [the model checker](../model-checker.md), and shown only in the simulation.

**Symptom.** The roster listed a member who stayed `pending` or `removed`, and got no post.

| Trigger | Cause | Fix |
| --- | --- | --- |
| Copied profile files ask to join, after the lost copy had asked (`groupRestores/3100028`) | The request waited for the log only once the profile was known to be old. The log then restored the earlier key | A request waits until the log's earlier entries have been read |
| A member asks to join before it learns of a removal that it had missed (`groupRollbacks/3100072`) | The request had the removed key, which the member erased on reading the repeated change | The admin answers with the removal, and the link stays valid |

**Cost.** A request waits for the log at the start of a run. The removed member must use the link twice.

**Left.** The member believes only an admin of its own version, so a later admin still lists the request. The member now [keeps its key for that](later-admin-accepts-erased-key.md). Believing any link's owner was tried and undone: it let a non-admin end a membership.

**Tests.** `TestModelSchedules`, `TestRefusalOfANonAdminEndsNoMembership` and `TestLinkOfALaterAdminReadmitsAfterAMissedRemoval` in `client`.
