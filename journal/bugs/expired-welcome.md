# A requester whose welcome has expired stays pending

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** A member asks to join on day 0, and is offline until day 35. The admin accepts on day 1. Every roster then lists the requester, who stays `pending` and reads no post until it uses a link again. If it returns on day 28, it joins.

**Cause.** The welcome is written once, and only an active member sends a version check.

**Fix.** The admin keeps the route of a welcome until its member has posted. A requester whose answer may have expired asks again among the link's withdrawals, and gets a welcome or a refusal. See [the design](../expiring-state.md).

**Cost.** An admin watches a link's withdrawals for up to a year while a member who used it has not posted.

**Test.** `TestRequesterWhoseWelcomeExpiredGetsAnAnswer` in `client`.

**An admin who has left** answers nothing, because it has erased the group's keys. No other admin can answer either: the requester trusts only its link's owner, so it could not tell that welcome from a former member's forgery.
The requester is then [`returned`](expired-request-or-refusal.md), and any admin's link admits it without an approval. `TestRequesterWhoseAdminLeftAfterAnExpiredWelcomeNeedsOnlyALink` replaces the expected failure, which required `active` without a link.
