# Open: a decline expires while its admin is away

**Found by** a model, as an independent tester, with real processes.

**Steps.** Two admins have read a request to a shared link. The first declines on day 1, and is then away until day 39. The second is away from day 0 to 35. It then lists the request, and its approval adds the member.

**Cause.** Only the admin who declined [renews the decline](expired-decline.md), and the expiry of the withdrawals ends no stored request.

**Status.** Open. `TestDeclineOfAnAbsentAdminEndsTheRequestOfAReturningOne` in `client` is an expected failure.
