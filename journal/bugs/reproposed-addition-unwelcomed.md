# An addition that was proposed again sent no welcome

**Found by** new seeds of `TestModel`.

**Symptom.** The roster listed a member who stayed `pending`. Another seed gave a reader a post without the timer that its author had.

**Cause.** An admin's addition was discarded for a lost change before that admin had applied it. The reproposal then added the member, which ended the admin's intent without a welcome.
The reader took a post's timer from the round in which a lost change was retransmitted, and the author from that change's first round.

**Fix.** An admin who holds the request welcomes a member whom a reproposal adds. After a loss, readers compute a timer from the chain, as the author does, and each member computes it again on reading a lost change.

**Cost.** None.

**Tests.** `TestReproposedAdditionIsWelcomed`, `TestPostThatRacesWithATimerAfterALostChangeHasOneTimer`, `TestLostTimerAppliesToThePostsThatFollowedIt`.
