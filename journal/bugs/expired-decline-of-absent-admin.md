# A decline expired while its admin was away

**Found by** a model, as an independent tester, with real processes.

**Steps.** Two admins have read a request to a shared link. The first declines on day 1, and is then away until day 39. The second is away from day 0 to 35. It then lists the request, and its approval adds the member.

**Cause.** Only the admin who declined [renews the decline](expired-decline.md), and the expiry of the withdrawals ends no stored request.

**Fix.** An admin whose records have expired unread no longer lists the shared requests of that time.

**Cost.** If every admin was away for over 30 days, such a request is [`returned`](expired-request-or-refusal.md), and its member must ask again.

**Test.** `TestDeclineOfAnAbsentAdminEndsTheRequestOfAReturningOne`.
