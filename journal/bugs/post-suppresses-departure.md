# A queued post suppressed a restored member's departure

**Found by** the model that [made a restore send that departure](logged-departure-not-sent.md), and shown only in the simulation.

**Symptom.** A profile was lost after it had logged a departure, and before the group had it. The restored copy posted before it had read the group's history. It then showed that it had left, but stayed in the roster, so the others' `delivered` posts never reached it.

**Cause.** A departure waits for queued posts, and these must not become `delivered`, because the membership may have ended in another way. `startDeparture` therefore erased the key without a departure if a post was queued.

**Fix.** It ends those posts first, and then sends the departure. An unwritten text fails. One that may be stored is `held`, because readers show it until an admin has removed its author.

**Cost.** Such a text is `held` instead of `failed`.

**Test.** `client.TestRestoreSendsALoggedDepartureWhilePostsAreQueued`, which fails without the fix.
