# An admin who read a discarded removal stayed out

**Found by** the model that fixed [the roster's absent member](readmission-keeps-absent-member.md), as that fix's cost.

**Symptom.** A member read a removal that the merge discarded. It stayed out if it was an admin, or if the prevailing branch had an admin whom it had not asked.

**Cause.** Readers judged its statement once, before they could know whether a welcome would follow.

**Fix.** They keep the statement while an admin who got the check remains, judge it again after each change, and delete it once its author posts or checks on their branch.
Meanwhile its author does not count as another admin, so the last admin with the keys cannot leave. The rule for a discarded removal is unchanged.

**Cost.** That admin must appoint another to leave before the readmitted one returns. The roster lists the member for as long as a checked admin stays offline.

**Test.** `TestAdminWhoReadADiscardedRemovalIsReadmitted` and `TestMemberWhoReadADiscardedRemovalStaysWithAnUncheckedAdmin` in `client` fail without the fix. `TestValidRemovalOfAnAdminOnADiscardedBranchHolds` covers valid removals.
The `admin` variant of `TestRosterDropsAMemberWhoIsNotReadmitted` asserted this bug. It now asserts that the other admin cannot leave, and that deleting the chat ends the membership.
