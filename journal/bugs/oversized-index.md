# An index of busy rounds exceeded the frame limit

**Found by** a model that wrote none of the code, testing inputs and sizes.

**Symptom.** After about seven bursts of long texts, a member who had been offline could neither read nor send. Each connection ended on the same index of 5.1 MB.

**Cause.** `BuildRangeIndex` bounded an index by 1,024 rounds, and not by bytes. The entry sends an index in one frame of at most 4 MiB.

**Fix.** An index ends before the round that would take its hints past 256 KiB. Indexes are built from the stored hints on each request, so an affected network recovers when its mailbox tier is upgraded, and released clients need no change.

The entry asks for a range from an aligned start, which hides when a member left. After a short response it used to ask for the exact start, which shorter indexes would have made common. It now continues where the response ended.

One round's index is never split. It has at most about 0.9 MB at the default `max_round_size`, and fits in a frame up to about 900,000 onions a round.

**Cost.** One signature for each 256 KiB. No format changes.

**Test.** `mailbox.TestRangeIndexesOfBusyRoundsFitInFrames`, which got an index of 4,360,236 bytes before the fix, and `entry.TestTruncatedIndexResponseIsContinuedWithoutTheExactStart`.
