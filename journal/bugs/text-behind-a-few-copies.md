# After an accepted loss, a new text waited behind up to 32 copies

**Found by** a model, as an independent tester: members read nothing for 16 to 52 s after an accepted loss of the mailbox tier, while rounds committed. That run was not kept.

**Cause.** An author writes each envelope of the lost rounds again. [A backlog](backlog-of-copies.md) yields to new texts, but up to 32 fragments did not count as one. Their readers mostly have them, and so show nothing meanwhile.
That is up to 16 s on `normal`, and 32 s on `low`. On real processes, a new text took 12.8 s behind about 27 copies, and 0.7 s behind about 48. The servers were not the cause: in 8 other wipes with up to about 13 copies, it took 0.7 to 6.8 s.

**Fix.** Over 4 fragments yield to new texts. Up to 32 still keep their own order.

**Cost.** A reader who lacks a lost text can get the event of a new one first. The history has the author's order.

**What remains.** A group's readers still read every author's copies, so a busy group's posts can wait longer. That this explains the 52 s is an inference.

**Test.** `client.TestNewTextOvertakesAShortBacklogOfCopies`: 29 to 32 rounds before, and at most 8 now.
