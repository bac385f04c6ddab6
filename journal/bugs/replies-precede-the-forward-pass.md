# Earlier rounds' replies delayed a slow worker's forward pass

A model found it, in the runs of [the alert](../alert-limits.md). It was never released.

- **Symptom.** From about 45,000 writes a round, single workers took 0.4 to 1.5 s for a Peel, in three to five rounds each. Rounds then opened late, or were skipped.
- **Cause,** inferred from the phases' waits for a core. The queue for cores served the oldest round first, and so the replies of three rounds before an undecided forward pass.
- **Fix.** That pass goes first. The one run with it had no such stall.
- **Test.** `dataflow.TestUndecidedRoundsAreComputedBeforeDecidedOnes`.
