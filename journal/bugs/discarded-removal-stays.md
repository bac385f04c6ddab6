# A member who read a discarded removal stayed out

**Found by** a model that wrote none of the code, testing the fixes of forked groups.

**Symptom.** The servers lost an admin's demotion, and that admin then removed a member, who read the removal. The merge discarded it, but the member stayed out, and the others saw that it had left.

**Cause.** A member erased its author key when it read its removal, and ended its membership on every branch.

**Failed attempt.** The member sent the other admins a check that named its remover. An admin who still listed the member, and not the remover as an admin, welcomed it again.
A tester showed that this also readmits a validly removed member, if the remover leaves or is demoted afterwards, and that a restore then lost the group. That is worse, so it was undone.

**Fix.** The check names the removal's admin and round. It is answered only if the remover's last change of role before that round is a lost demotion or removal by another author, and the remover is no admin again.
The check names no key, so an earlier release ignores it. The welcome makes the member `pending`, which logs a new membership. Under the first membership's log key, a restore lost the earlier posts.

A [regression](readmission-keeps-absent-member.md) limited this to members who are no admins, until [a later fix](admin-not-readmitted.md).

**Cost.** A member who is removed within 30 days of an interruption sends up to three checks, and keeps its author key for 30 days. `Payload` has a new field.
An earlier release still takes the member for departed, and as an admin removes it.

**Test.** `TestMemberWhoReadADiscardedRemovalStays` and `TestBackupFromBeforeTheJoinRecoversAReadmission` in `client` fail without the fix. `TestValidRemovalOnADiscardedBranchHolds` has the tester's cases and three more.
