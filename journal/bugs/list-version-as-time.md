# A clock that had been ahead suppressed warnings and revocations

**Found by** two models that wrote none of the code, testing reports and following up suspected faults.

**Symptom.** After one sanction under clocks that were 31 days ahead, warnings never reached their members, and a revoked invite returned after a rollback.

**Cause.** The suspension list's version never decreases, and also served as the time at which its rows expire. It delayed the publication of joins too.

**Fix.** The state keeps that time separately, and publishes the list again when the clock is set back.

A third model found two more cases. A warning by a clock that was 31 days behind expired at the correction, so its time is now at least that of the intake cursors.
A lost join did not revoke an invite from a clock that was ahead, so an admission's time is now at least that of its invite.

**Cost.** One more command when the network first starts or upgrades.

**Tests.** `state.TestListFollowsACorrectedClock`, `state.TestLostJoinRevokesAnInviteFromAClockThatWasAhead`, `state.TestWarningByAClockThatIsBehindStaysInTheList`.
