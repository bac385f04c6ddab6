# An invite from fast clocks lived longer if most hops were unreachable

**Found by** the model that wrote [the earlier fix](invite-without-reference-time.md), as its limit.

**Symptom.** The invite kept its late expiry if moderation's clocks stayed ahead for longer than their error.

**Cause.** Without a majority of the hops, moderation discarded the answers that it had, and created the invite with no evidence of the time.

**Fix.** A minority suffices if each of its hops confirms the clock. Otherwise the call is `Unavailable`, which its client repeats until its timeout. One hop's time never replaces moderation's, so it cannot shorten an invite. No replicated command changes.

**Cost.** Availability: after a minute without a round, no invite can be created while no hop answers, or while most are unreachable and one contradicts the clock.

**Test.** `moderation.TestInviteWithoutAMajorityOfHopsNeedsAConfirmedClock`, which failed before the fix. It replaces an expected failure in package `state`, whose command is no longer proposed.
