# Open: a contact backdates the end of a timer

**Found by** a model, as an independent tester.

**Symptom.** A contact removes the timers of the member's own recent texts, by dating the end of the timer back to its previous payload.

**Attempt.** The end was given the round that stored it. That closed the hole, and failed three tests of honest contacts: `TestTimerChangeCrossesText`, `TestOvertakenWithdrawalCancelsTheTimersOfItsInterval` and `TestWithdrawalThatOvertakesAnAgreementShowsBothEvents`.
In the first two, a sender's copy disappeared while it showed a timer that its recipient did not apply.

**Why no fix exists.** A contact who ends the timer offline keeps the texts that are stored before its change is. That change has the same bytes and rounds as a backdated one, because no server sees an offline action, so a sender must treat both alike.
The only other consistent rule applies a change from its stored round on both sides, and so erases texts after their recipient has withdrawn its consent. A dishonest contact can keep any text anyway, so a copy without a timer is the true state.

**Test.** `client.TestContactCannotBackdateAChangeOfItsTimer` is an expected failure.
