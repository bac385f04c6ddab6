# One fast mailbox clock confirmed a future round

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** The network stopped long after the clocks were corrected.

**Cause.** Any one replica could confirm the entry's clock.

**Fix.** A majority must.

**Cost.** After a gap, a round waits for that majority.

**Test.** `server.TestOneFastMailboxClockConfirmsNoFutureRound`.
