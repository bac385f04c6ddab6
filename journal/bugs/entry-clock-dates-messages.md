# A text that was written while the entry's clocks were ahead outranked later messages

**Found by** a model that wrote none of the code, testing clock faults on a real cluster.

**Symptom.** An answer was shown before its question. After a later profile restore, the contact ignored a rename and the end of a timer, and showed new texts before old ones.

**Cause.** The client dated texts, sequence numbers and settings by the entry's clock, which is not signed.

**Fix.** The session reports no time that is over `round_timeout` plus 5 s ahead of the [projected decisions](entry-clock-silences-members.md). The client then uses its own clock, as it does offline.

**Cost.** A member who connects during an outage uses its own clock until the next decision. An error of under 15 s is still accepted. Sequence numbers that are already too high stay so.

**Test.** `session.TestJumpOfTheEntryClockIsNotTheSessionsTime`, which fails without the fix.
