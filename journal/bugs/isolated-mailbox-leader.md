# A restarted mailbox leader that could not reach the entry stopped the network

**Found by** a model that wrote none of the code, testing faults.

**Symptom.** No round committed.

**Cause.** Its isolation check started only after it had reached the entry.

**Fix.** The check runs from the start.

**Cost.** None.

**Test.** `server.TestRestartedMailboxLeaderThatCannotReachTheEntryResigns`.
