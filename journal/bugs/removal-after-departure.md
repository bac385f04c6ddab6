# `accept-all` readmitted a member who had left just before its removal

**Found by** a model that wrote none of the code, testing clients on real processes.

**Symptom.** A member left. An admin who had not read that removed it, and was told "Removed.". The member asked again, and `accept-all` added it.

**Cause.** The change was recorded as the end of a departure, which marks nobody.

**Fix.** An applied removal always marks its member for the admin who asked for it, and for those whom that admin welcomes later.

**Cost.** None. Other admins see only the departure, as their histories say.

**Test.** `client.TestRemovalOfADepartedMemberMarksItsNextRequest`, which fails without the fix.
