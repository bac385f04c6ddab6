# A late welcome dropped the welcomer's votes

**Found by** a model, as an independent tester.

**Symptom.** A second admin welcomed a member two days after the addition. That member never counted the admin's earlier vote and reaction.

**Cause.** A new member refuses what its welcomer wrote over a day earlier. The welcomer wrote only its retained posts again, and responses are not retained.

**Fix.** It also seals those responses again. Until they arrive, their targets have `lacks_actions`.

**Cost.** One record for each such response.

**Tests.** `TestLateWelcomerRepeatsItsResponses`.
