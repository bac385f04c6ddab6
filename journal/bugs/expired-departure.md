# A departure expires while every admin is away

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** The only admin is offline from day 0 to day 35, and a member leaves on day 1. The admin then lists that member permanently, a third member does not, and the group's key is not replaced. If the admin returns on day 28, it removes the member.

**Cause.** Only an admin who reads a departure removes its author. `Checks.RenewChanges` renews only changes, and the members who have read the departure never repeat it.

**Fix.** The members who renew changes also renew each departure that no change has confirmed. See [the design](../expiring-state.md).

**Cost.** One retransmission for each renewer and such departure in 15 days.

**Test.** `TestReturningAdminRemovesAMemberWhoseDepartureExpired` in `client`. A departure that no remaining member reads in 30 days is still lost: `TestDepartureThatNoMemberReadsInTimeTakesEffect` is an expected failure.
