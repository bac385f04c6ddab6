# A slot budget stayed spent after a clock fault

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** A boost lasted 0 s.

**Cause.** The client charged it at a future round.

**Fix.** It resets when the round moves back.

**Cost.** None.

**Test.** `session.TestBudgetRecoversWhenTheClockIsSetBack`.
