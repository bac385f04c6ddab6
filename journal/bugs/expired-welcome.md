# A requester whose welcome has expired stays pending

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** A member asks to join on day 0, and is offline until day 35. The admin accepts on day 1. Every roster then lists the requester, who stays `pending` and reads no post until it uses a link again. If it returns on day 28, it joins.

**Cause.** The welcome is written once, and only an active member sends a version check.

**Status.** Open. `TestRequesterWhoseWelcomeExpiredJoins` in `client` is an expected failure.
