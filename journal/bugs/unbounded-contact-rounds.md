# A contact could fail delivered texts, and remove running timers

**Found by** a model, as an independent tester, with a dishonest client.

**Symptom.** One `ContactState` made texts that the contact had read `failed`. Another backdated the end of a timer, so the member's own text stayed.

**Cause.** Neither round had a bound.

**Fix.** The first claim covers only texts from before the member read the acceptance. The second is no earlier than its own payload, unless the member may have missed a change. A contact can still date the change itself back to its previous payload: that has the bytes of an honest change that was made offline.

**Cost.** If a restored contact reports a change that it never sent, the member's texts of that time disappear, and the contact keeps them.

**Tests.** `TestContactCannotFailTextsFromAfterItsAcceptance`, `TestContactStateCannotBackdateTheEndOfATimer`.
