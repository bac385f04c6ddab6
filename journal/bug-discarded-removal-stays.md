# A member who read a discarded removal stays out (open)

**Found by** a model that wrote none of the code, testing the fixes of forked groups.

**Symptom.** The servers lost an admin's demotion, and that admin then removed a member, who read the removal. The merge discarded it, but the member stayed out, and the others saw that it had left.

**Cause.** A member erases a group's keys when it reads its removal, and ends its membership on every branch.

**Failed attempt.** The member sent the other admins a check that named its remover. An admin who still listed the member, and not the remover as an admin, welcomed it again.
A tester showed that this also readmits a validly removed member, if the remover leaves or is demoted afterwards, and that a restore then lost the group. That is worse, so it was undone.
Still to try: readmitting only if a lost change by another author had demoted the remover. Meanwhile, the member asks to join again.

**Test.** `client.TestMemberWhoReadADiscardedRemovalStays`, which is expected to fail.
