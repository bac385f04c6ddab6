# A request or its refusal expires, and the requester stayed pending

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** A member asks to join on day 1, and the only admin returns on day 35. Or the admin leaves on day 1, which refuses the request, and the requester returns on day 35. In both cases the requester stays `pending` until it uses a link again.

**Cause.** Both records are written once. A requester cannot tell either case from a request that is unanswered or declined.

**Fix.** One timeout covers every cause. Once a member has caught up, and each of its requests was stored over 30 days ago without an answer, the group is shown as `returned`, with that notice. The member keeps reading and querying, so a late approval still admits it. A declined request ends in the same way, and so reveals nothing.
Renewing each record was rejected: a renewed request would show a declining admin that its member is online, and an admin who has lost its phone renews nothing.

**Cost.** One optional field in the profile. A member whose welcome expired sees `returned` until its admin has answered the query.

**Tests.** `TestRequestThatExpiredUnreadIsListedOrReturned`, `TestRequesterWhoseRefusalExpiredIsReturned`, `TestAdminCanAcceptAnOverdueRequest` and `TestRequestIsOverdueOnlyThirtyDaysAfterItIsStored` in `client`.
