# After a rollback, a leaving author's post was missing outside its gap

**Found by** a new seed of [the model checker](../model-checker.md), `groupRollbacks/7002099`, and shown only in the simulation.

**Symptom.** The servers lost an admin's change and another member's post. The author wrote the post again on a version that the admin no longer read, and left. The post stayed `delivered`. The admin never saw it, and had no gap at its time.

**Cause.** The leaver's claim did add a gap, but from the end of the interruption. A post that is written again keeps its earlier time.

**Fix.** The gap starts with the interruption, as it already did for a post on a rival version. The post itself stays missing, because its author has erased its key: `TestPostOnADiscardedBranchOutlivesItsAuthorsDeparture` is an expected failure.

**Cost.** The gap is longer.

**Test.** `TestGapOfADepartedAuthorIncludesItsLostPost` in `client` fails without the fix. `TestLostPostOfALeavingAuthorIsShownOrMarked` runs the seed's schedule.

**Later.** Members now read a superseded version for 30 days after a loss, so a post that a mailbox still holds is shown: `TestPostOnASupersededVersionOutlivesItsAuthorsDeparture`.
