# A restore drops an admin's queued renewals

**Found by** a model that wrote none of the code, testing the fixes of groups.

**Symptom.** An admin restored a backup that had queued renewals of changes. A member who returned after 30 days lacked a retained post.

**Cause.** A change counts as renewed once its renewal is queued. `holdOutbox` deletes those entries, and the next renewal is 15 days later.

**Fix.** `holdOutbox` keeps every queued repetition, except the member's own statements that it has left. It had dropped the repetitions of a lost removal too.

**Cost.** A restored profile can write a repetition that the lost profile has written since.

**Test.** `TestRestoredAdminWritesItsQueuedRenewals` and `TestRestoredMemberRepeatsALostRemoval` in `client` fail without the fix.
