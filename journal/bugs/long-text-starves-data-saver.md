# With Data saver, one long text held back every read and report

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** While a member sent 4,000 bytes, an incoming text took 7 minutes instead of 1, and a report of a threat stayed `queued` for 8.

**Cause.** A background member's writes are urgent, and urgent flows have half of a round's slots, rounded up. That is all of a round of one slot.

**Fix.** In a round of one slot that follows a write, no flow is urgent. In the simulation, beside a text of 8 KiB, an incoming text takes 2 turns instead of 16, and a report 3 instead of 17.
Giving urgent flows only every second turn was rejected on paper: a post must directly follow the probe that shows its key to be recent, and would never be written.

**Cost.** A long text takes longer while there is other work: about 47 turns instead of 36 for a post of 8 KiB.

**Test.** `client.TestLongTextOfABackgroundMemberTakesTurns`.
