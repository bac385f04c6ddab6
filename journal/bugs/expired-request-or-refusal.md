# A request or its refusal expires, and the requester stays pending

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** A member asks to join on day 1, and the only admin returns on day 35. Or the admin leaves on day 1, which refuses the request, and the requester returns on day 35. In both cases the requester stays `pending` until it uses a link again.

**Cause.** Both records are written once. A requester cannot tell either case from a request that is unanswered or declined.

**Status.** Open, and not attempted. A renewed request would show a declining admin that its member is online, and must not be listed again. An admin who has left reads no query.
`TestRequestThatExpiredUnreadIsListedOrReturned` and `TestRequesterWhoseRefusalExpiredIsReturned` in `client` are expected failures.
