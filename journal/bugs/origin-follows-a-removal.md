# A member who is removed just after an outage shows a post at another position (open)

**Found by** a model, as an independent tester, with the recorder on real processes: one `different_order` in a run of 100 s with churn and an outage of 35 s.

**Cause.** The fix of [rewritten posts](rewritten-post-origin.md) introduced it. An author cannot tell a long outage from a loss, so it dates its post to the unanswered attempt, and states that origin in a later record. A reader who is removed between the two never reads the origin. The simulation shows this order of events. That the real run had the same cause is inferred.

**Fix.** None was tried. The origin could precede its post, or a sealed copy of it could go to the version that the post was written under. The earlier fix stays, because without it current members disagree about timers in plain use.

**Test.** `client.TestMemberWhoIsRemovedBeforeAnOriginHasTheSameOrder` is an expected failure.
