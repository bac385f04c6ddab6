# An admin accepted a request whose author had erased its key

**Found by** new seeds of [the model checker](model-checker.md), and shown only in the simulation.

**Symptom.** The roster listed a member who stayed `pending` or `removed`, and got no post.

| Trigger | Cause | Fix |
| --- | --- | --- |
| Copied profile files ask to join, after the lost copy had asked (`groupRestores/3100028`) | The request waited for the log only once the profile was known to be old. The log then restored the earlier key | A request waits until the log's earlier entries have been read |
| A member asks to join before it learns of a removal that it had missed (`groupRollbacks/3100072`) | The request had the removed key, which the member erased on reading the repeated change | The admin answers with the removal, and the link stays valid. The member accepts that answer from any owner of a link that it has used |

**Cost.** A request waits for the log at the start of a run. The removed member must use the link twice. If it runs an earlier release and does not know the link's owner as an admin, it must leave first.

**Tests.** `TestModelSchedules` and `TestLinkOfALaterAdminTellsOfAMissedRemoval` in `client`.
