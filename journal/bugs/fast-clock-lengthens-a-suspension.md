# A clock that was ahead lengthened a suspension, and blocked an invite

Found by a model, as an independent tester.

**How it showed.** While moderation's clocks were 5 days ahead, a moderator suspended a member for an hour, and one member used an invite with a daily limit. After the correction, the suspension lasted 5 days, and the invite admitted nobody.

**Cause.** Both stored a time of moderation's own clock.

**Fix.** If the rounds do not confirm the clock, a timed suspension counts from the time of a majority of the hops, as an invite's lifetime does. An invite's token bucket that refills more than a day from now counts as full, since no correct clock stores such a time. The rounds must confirm the present time: the first fix lacked that, and a tester refilled an empty bucket with a clock that was 5 minutes behind.

**Cost.** While the intake is over a minute behind, a timed suspension waits up to 1.5 s for the hops. Without a majority of them it still counts from moderation's clock, because a refusal would leave the member unsuspended. Moderation's commands have version 5.

**Tests.** `TestClockThatIsAheadLengthensNoSuspension` and `TestWrongClockNeitherBlocksNorRefillsAnInvite` in `internal/role/moderation/state`.
