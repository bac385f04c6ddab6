# An invite from clocks that were ahead lived that much longer

**Found by** a model that wrote none of the code, following up suspected faults.

**Symptom.** With moderation's clocks a day ahead, an invite of 10 minutes admitted a member an hour after their correction.

**Cause.** Its expiry came from those clocks alone.

**Fix.** An invite that is created over a minute ahead of the intake's round also gets a fallback expiry, counted from that round. It applies once the clock is over a minute before the invite's creation. Counting from the intake always was rejected: an invite made after an outage, or as a network's first, could be expired at once.
The round is that of the newest shard's cursor. With the oldest, as a tester found, a shard that had not started put the fallback at the genesis (`moderation.TestUnstartedShardDoesNotShortenAnInvite`).

**Cost.** One row for such an invite, in state machine version 3. If the intake lagged too, the fallback shortens the invite by that lag.

**Test.** `moderation.TestInviteFromAClockThatWasAheadExpiresInTime` and `state.TestFallbackExpiryAppliesOnlyAfterAClockCorrection`.

[Asking the hops for their time](invite-without-reference-time.md) later fixed the cases that this left.
