# A restore drops an admin's queued renewals (open)

**Found by** a model that wrote none of the code, testing the fixes of groups.

**Symptom.** An admin restored a backup that had queued renewals of changes. A member who returned after 30 days lacked a retained post.

**Cause.** A change counts as renewed once its renewal is queued. `holdOutbox` deletes those entries, and the next renewal is 15 days later.

**Fix.** None was tried: it was found too late to test one. Moving those entries back to `DueRenewals` is the next step.

**Test.** `client.TestRestoredAdminWritesItsQueuedRenewals` is an expected failure.
