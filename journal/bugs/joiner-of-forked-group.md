# A member who joined a forked group had no warning

**Found by** [the model checker](../model-checker.md), in `groupLosses/6100303`.

**Symptom.** A group had two branches, and its members had `group_diverged`. A member who joined one branch had no notice, although it missed the other branch's posts.

**Cause.** A fork is detected on the fork channel of the last common version, which a later member never had.

**Fix.** An admin who knows of a fork, and whose branch has added a member since, posts a warning on each version, and later its end. A member who joined since the fork has the notice until then, or for 30 days.
A flag in the welcome would miss a member who joined before the admin knew. The fork channel's key in the snapshot would open copies of posts from before the join.

**Cost.** One post for each such admin and version, with a new field that earlier releases ignore. A member who had the notice and chose a branch through a link is not warned again.

**Test.** `TestNewMemberOfAForkedGroupIsWarned` and `TestMergeEndsTheWarningOfANewMember` in `client`, which fail without the fix.
