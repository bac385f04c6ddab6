# A reaction in a timer's last seconds left no time for a report

**Found by** a model that wrote none of the code.

**Symptom.** The reaction disappeared with its message, seconds after it had appeared.

**Cause.** Actions were erased with their target.

**Fix.** A reaction that arrives while its target's timer runs gets a whole timer of its own. If it outlasts the target, `ListNames` and Chat details list it. Restarting the target's timer was rejected: any member could then keep another's message for good.

**Cost.** An emoji, without its message, stays for up to one more timer.

**Test.** `client.TestLateReactionToADisappearingPostStaysReportable`, which was an expected failure.
