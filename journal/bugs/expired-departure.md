# A departure expires while every admin is away

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** The only admin is offline from day 0 to day 35, and a member leaves on day 1. The admin then lists that member permanently, a third member does not, and the group's key is not replaced. If the admin returns on day 28, it removes the member.

**Cause.** Only an admin who reads a departure removes its author. `Checks.RenewChanges` renews only changes, and the members who have read the departure never repeat it.

**Fix.** The members who renew changes also renew each departure that no change has confirmed. See [the design](../expiring-state.md).

**Cost.** One retransmission for each renewer and such departure in 15 days.

**Test.** `TestReturningAdminRemovesAMemberWhoseDepartureExpired` in `client`.

## If no remaining member is online

The departure then expired unread. Every 20 days, for up to a year, the former member now probes the fork channel, and writes its own statement there unless a member has renewed the departure or a change. It keeps no further key for that.

The first version also kept a deleted chat's statement for that year. An existing test showed that this delayed the chat's erasure, so a deleted chat renews only within its 32 days, and so covers an absence of about 50.

**Cost.** About five probes for each departure. A member who still reads that channel sees the former member online once in 20 days, until some member has renewed. The hidden record of a left group stays until then.

**Tests.** `TestDepartureThatNoMemberReadsInTimeTakesEffect` and `TestFormerMemberWritesNothingAfterAMemberHasReadItsDeparture` in `client`.
