# A timer erased an edit that nobody had read

**Found by** a model, as an independent tester, with real processes and a timer of 30 s.

**Symptom.** A text that had been read was edited. The chat had one unread message, and 30 s later none.

**Cause.** The edit restarted the running timer at its arrival, and not at its reading.

**Fix.** The timer starts again while the edit is unread, with the same bound of a day as [for a download](timer-ends-before-download.md). Without a bound, an author could keep a text that was read for ever. A muted chat no longer marks such an edit as read unseen.

**Cost.** An edited text can outlast its timer by a day. `TestUnreadEditKeepsTheTimerAndItsReadingRestartsIt` asserted the erasure, and now asserts it at the bound.

**Test.** `client.TestTimerWaitsForAnUnreadEdit`.
