# A join could precede the correction of its invite's expiry

**Found by** a model that wrote none of the code, reviewing changed tests.

**Symptom.** For up to 250 ms after a correction of moderation's clocks, an invite that was past its [fallback expiry](invite-under-fast-clock.md) admitted members. The test had been made to wait for that time.

**Cause.** Only the leader's timer applied the fallback.

**Fix.** The command that certifies members applies it first.

**Cost.** Two range reads for each batch of joins.

**Test.** `state.TestJoinAppliesAFallbackExpiryBeforeTheTimer`. `moderation.TestInviteFromAClockThatWasAheadExpiresInTime` no longer waits.
