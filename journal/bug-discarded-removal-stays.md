# A member who read a discarded removal stays out (open)

**Found by** a model that wrote none of the code, testing the fixes of forked groups.

**Symptom.** The servers lost an admin's demotion, and that admin then removed a member, who read the removal. The merge discarded it, but the member stayed out, and the others saw that it had left.

**Cause.** A member erases a group's keys when it reads its removal, and ends its membership on every branch.

**Fix.** None tried. The member asks to join again.

**Test.** `client.TestMemberWhoReadADiscardedRemovalStays`, which is expected to fail.
