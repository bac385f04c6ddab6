# An admin who was away admitted a member whose decline had expired

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** Two admins have read a request to a shared link. One is away from day 0 to day 35, and the other declines on day 1. The first still lists the request, and can accept it.

**Cause.** A decline was written once, and a stored request outlasts its record.

**Fix.** The admin renews its newest 64 declines every 15 days, for a year. See [the design](../expiring-state.md).

**Cost.** One record for each such decline in 15 days, in a group with another admin.

**Test.** `TestReturningAdminLearnsOfAnExpiredDecline` in `client`.
