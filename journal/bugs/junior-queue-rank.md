# A junior's next case was a routine one, ahead of a threat

**Found by** a model, as an independent tester.

**Symptom.** A sender had an escalated case and a routine one. **Claim next case** gave a junior the routine one before another sender's priority threat.

**Cause.** The queue ranked a row by the sender's first case, and showed a junior the first one that is not escalated.

**Fix.** For a junior, `scanQueue` ranks such a row by the case that it shows. Pages and claims share that scan, and no stored format changes. Each of a junior's queries now reads two keys for each sender with an escalated case.

**Tests.** `state.TestJuniorQueueRanksEachRowByTheCaseThatItShows`. `TestClaimLastsUntilItsLeaseOrAnAction` had expected the wrong order in one check, and now expects the right one.
