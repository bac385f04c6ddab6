# A junior's `hush mod queue` showed a case that it could not close

**Found by** a model, as an independent tester.

**Symptom.** The row of a sender with an open threat had the ID and the text of an escalated routine case. A sender with only an escalated case preceded every threat.

**Cause.** Only the console chose the open case. A row without one kept its senior's rank.

**Fix.** The command prints the open case for a junior, and its JSON has `first_open_case`. A row without an open case is a junior's last.

**Cost.** The command makes one more call.

**Test.** `state.TestJuniorQueueRanksEachRowByTheCaseThatItShows` and `TestScripts/moderator`.
