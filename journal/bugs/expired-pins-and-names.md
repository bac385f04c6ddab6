# Pins and names are not recovered once their records have expired

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** On day 1 an admin pins a post, sets a description and renames the group, and a contact renames itself. A reader is offline from day 0 to day 35. It then keeps the old names, and has the pin and the description as `waiting` although their author is online. A member who restores a backup of day 0 on day 35 also has the pins as `waiting`. On day 28, both recover everything.

**Cause.** Copies of pins and the group's name are repeated only after an addition or a loss. `Sync.ResynchronizeTimers` asks for a contact's state only if that contact has a timer.

**Fix.** Authors renew their copies, the group's name and their announcements every 15 days. A member whose records have expired asks each contact for its state, which also recovers an expired acceptance. See [the design](../expiring-state.md).

**Cost.** Up to 8 posts for each author and group in 15 days, and one exchange with each contact after an absence of over 30 days.

**Test.** `TestReturningMemberRecoversExpiredState`, `TestRestoredProfileRecoversAnExpiredDescription` and `TestContactWhoseAcceptanceExpiredBecomesActive` in `client`. Nobody renews a former admin's name: `TestReturningMemberGetsTheNameThatAFormerAdminChose` is an expected failure.
