# Copied files miss a text that was sent right after a restore of the servers (open)

**Found by** `client.TestModel`, and shown only in the simulation.

**Symptom.** The servers lose a run's log entry. In their next round, the run delivers a text, and the member then returns to older files. Those lack the text, without a notice. Its recipient has it.

**Cause.** The run repeats its entry only once an index shows the loss, so the log has no record of it.

**Fix and cost.** None was tried. Each text would have to wait for the index of the previous round.

**Test.** `client.TestCopiedFilesLearnOfATextRightAfterARestoreOfTheServers` is expected to fail.
