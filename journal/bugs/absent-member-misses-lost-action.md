# An absent member was not told of a lost action

**Found by** a model, as an independent tester.

**Symptom.** The servers lost a vote. A witness counted it, and a member who had been offline showed another total as complete, until the voter was online again.

**Cause.** Only an action's author can repeat it, and an absent member cannot tell a loss from an outage.

**Fix.** Each witness posts the names of its newest 10 lost actions. A member who lacks one marks its target with `lacks_actions`, until the author has repeated it or has lost the role for that. It takes only rounds that its own indexes show as lost.
If the witness had more, that member marks every earlier text, permanently.

| Rejected option | Reason |
| --- | --- |
| Mark after every outage | Nothing would end the mark |
| Always mark every earlier text | The model excuses a marked text, so it would check no action after a loss |
| Name every lost action | 256 actions and 16 witnesses would take over 1,000 records among the posts |

**Cost.** Two payload fields, and up to about three records for each witness of a loss. The statement shows that its author had read those actions. A dishonest member can add the mark after any outage that its reader missed.
A witness who has blocked a member of the group states nothing, because its omissions would reveal the block.

**Tests.** `TestAbsentMemberIsToldOfALostVote`, `TestAbsentMemberIsToldOfManyLostEdits` and `TestMemberCannotStateALostActionWithoutALoss` in `client`.
