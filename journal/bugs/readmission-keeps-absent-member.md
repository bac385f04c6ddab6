# The roster kept a member who was not readmitted

**Found by** a model that wrote none of the code, testing [the readmission after a discarded removal](discarded-removal-stays.md), which caused it.

**Symptom.** A member read a removal that the merge discarded. It then deleted the chat, or the admins whom it had asked were no longer admins. It stayed listed and got no post. If it was an admin, the other admin could leave, and the group could not be changed.

**Cause.** Every reader ignored its statement that the membership had ended, whether or not a welcome could follow.

**Fix.** The statement names the admins who get the check, and any other admin applies it. Deleting the chat or making a new request writes an unconditional statement. An admin's statement always counts, because it could erase its key after the other admin has left.

**Cost.** An admin was not readmitted, nor was a member if an admin whom it did not ask read its statement, until [those statements were deferred](admin-not-readmitted.md).

**Test.** `client.TestRosterDropsAMemberWhoIsNotReadmitted`, whose four variants fail without the fix.
