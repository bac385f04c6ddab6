# A one-shot command ended before it had repeated a lost removal

**Found by** a model that wrote none of the code, testing the fixes of groups.

**Symptom.** After an accepted loss of six changes, the admin's `hush read` or `hush send --wait` exited with 0. The removed member then read a new post.

**Cause.** The repetitions were ordinary outbox entries, for which neither command waited.

**Fix.** A one-shot command that has connected calls `FlushGroupRepairs` before it ends, and says so if its timeout passes first.

**Cost.** After a loss, such a command takes longer by the time of those writes.

**Test.** `client.TestRemovalHoldsOnceGroupRepairsAreFlushed` covers the method. The command's call of it was checked only on real processes.
