# A closure under a clock that was ahead answered later reports

**Found by** a model that wrote none of the code, following up suspected faults.

**Symptom.** A case was dismissed while moderation's clocks were 10 minutes ahead. After their correction, a second member's report got `dismissed` without a review.
A resolution that was not yet written also waited until the closure's time.

**Cause.** The closure's time, from moderation's clock, was compared with the times of the mailbox tier's rounds, and scheduled the resolution and the repeat review.

**Fix.** Those use the time of the intake cursors, or of the case's newest filed report if that is later. Without the second, a report that a new leader files again would reopen its own case.

**Cost.** A report that was written before a dismissal, but filed after it, now gets a repeat review. The displayed time of the closure stays wrong, and the case is deleted that much later.

**Test.** `state.TestClosureByAClockThatIsAheadLeavesNothingBehind`.
