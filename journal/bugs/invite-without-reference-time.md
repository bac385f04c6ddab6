# The intake's round was too weak a reference for an invite's expiry

**Found by** the model that wrote [the earlier fix](invite-under-fast-clock.md), and a model that tested it.

**Symptom.** An invite from fast clocks kept its late expiry if no round had committed, or if the clocks stayed ahead for longer than their error. Conversely, one that was made in a mailbox outage was shortened if the clocks were slow later.

**Cause.** The intake's round is only a lower bound on the time. It cannot tell a fast clock from an outage.

**Fix.** If a new invite is over a minute ahead of the intake, moderation asks the hops, and takes the median of the first three answers. If that confirms its clock, the invite gets no fallback expiry. Otherwise the fallback counts from the hops' time, and also applies when the intake reaches it.

**Cost.** Five calls for such an invite, and up to 1.5 s if most hops are unreachable. One more row if the clock is ahead.

[A later fix](invite-with-unconfirmed-clock.md) covers an outage of three hops.

**Test.** `TestInviteFromBeforeTheFirstRoundExpiresInTime` and `TestInviteExpiresInTimeWhileTheClockStaysAhead` in `internal/role/moderation`, and `state.TestSlowClockDoesNotShortenAnInviteFromAMailboxOutage`.
