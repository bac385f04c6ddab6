# A member who is removed just after an outage showed a post at another position

**Found by** a model, as an independent tester, with the recorder on real processes: one `different_order` in a run of 100 s with churn and an outage of 35 s.

**Cause.** The fix of [rewritten posts](rewritten-post-origin.md) introduced it. An author cannot tell a long outage from a loss, so it dates its post to the unanswered attempt, and states that origin in a later record. A reader who is removed between the two never reads the origin. The simulation shows this order of events. That the real run had the same cause is inferred.

**Fix.** An author who reads its own origin after such a removal writes it again on the fork channel of the origin's version. A removed member already reads that channel after a loss, and bounds the origin as any other.
The origin cannot always precede its post, because the index that shows the outage comes with the round that stores the post. If current members ignored such an origin, they would disagree with the witnesses of a real loss.

**Cost.** One record for each such post, from which the removed member sees that its author was online. It arrives only once the author has been online after the removal.

**Test.** `client.TestMemberWhoIsRemovedBeforeAnOriginHasTheSameOrder`.
