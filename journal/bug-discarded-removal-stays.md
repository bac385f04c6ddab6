# A member who read a discarded removal stayed out

**Found by** a model that wrote none of the code, testing the fixes of forked groups.

**Symptom.** The servers lost an admin's demotion, and that admin then removed a member, who read the removal. The merge discarded it, but the member stayed out, and the others saw that it had left.

**Cause.** A member erases a group's keys when it reads its removal, and ended its membership on every branch.

**Fix.** After an interruption, the member's statement names its remover, and counts only where that member is an admin. The member also sends the other admins a version check with that name.
An admin who lists the member, and not the remover as an admin, welcomes it again. It then asks for the posts that it has missed.

| Option | Result |
| --- | --- |
| Keep the group's key, and follow any repeated change | Not built: a valid removal would be undone until its admin returns, and removed members would keep keys |
| **Keep only the author key, and let an admin decide** | A removal by an admin of both branches holds at once |

**Cost.** Such a member keeps its author key for 30 days, and up to three admins learn that it read its removal. It sees `removed` until one of them answers. An admin with an earlier release welcomes any member whom its own branch lists.
`Payload` and `GroupRequest` each have a new field.

**Test.** `client.TestMemberWhoReadADiscardedRemovalStays`, which fails without the fix, and `TestRemovalByAnAdminOfBothBranchesHoldsWithoutThatAdmin`.
