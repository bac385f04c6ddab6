# A disappearing photo was erased while it waited for its download

**Found by** a model, as an independent tester, on `low` with three photos and a timer of 30 s.

**Symptom.** Two photos were erased at 0 bytes. The member could neither see nor report them.

**Cause.** Reading started all three timers, and only an arriving page restarted one. One file gets every idle slot, for 74 s.

**Fix.** A timer that ends while its text's file is requested starts again, until a day after its first end. That covers a queue, Data saver, a closed client, and a file that its sender must upload again.

**Cost.** Such a text can outlast its timer by a day. `TestFileIsErasedWithItsMessage` now skips past that bound.

**Tests.** `client.TestTimerWaitsForARequestedFile`, `TestTimerWaitsForAFileOnlyUpToItsBound`.
