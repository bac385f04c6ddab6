# Copied files missed a text that was sent right after a restore of the servers

**Found by** `client.TestModel`, and shown only in the simulation.

**Symptom.** The servers lose a run's log entry. In their next round, the run delivers a text, and the member then returns to older files. Those lack the text, without a notice. Its recipient has it.

**Cause.** The run repeated its entry only once an index showed the loss, so the log had no record of it.

**Fix.** A run that has a text to write, and over 30 s of unread indexes, repeats its entry at once.

**Cost.** One more write after such an interruption.

**Test.** `client.TestCopiedFilesLearnOfATextRightAfterARestoreOfTheServers`.
