# Two skipped rounds made every member probe all of its groups

**Found by** a model, in the histories of the alert at full size.

**Symptom.** After an overload had skipped rounds 1667 and 1668, phones made five times their usual reads for 12 s. For 4 s they showed almost nothing, although rounds committed on time. The read capacity had just been cut, so most of those reads were refused.

**Cause.** Two uncommitted rounds in a row may be a loss, so a member then follows each group's fork channel from the first committed round on. It learns that from its bucket's index, which follows the same round's broadcast index.
So it had missed one round's hints for the new channels, and probed each. A group's posts wait for its fork channel. The probes also showed the exit each member's groups at about one time.

**Fix.** The client keeps the last two broadcast indexes, and matches a new fork channel against them, as it does against the digests of a catch-up. Rounds that they do not cover are still probed.

**Cost.** Two indexes in memory.

**Test.** `TestSkippedRoundsCostAnOnlineMemberNoRead` and `TestForkRecordOfTheFirstRoundAfterSkippedOnesIsRead` in `client`.
