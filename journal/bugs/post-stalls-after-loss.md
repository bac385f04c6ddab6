# After an accepted loss, a delivered post was shown a minute late

**Found by** a model that wrote none of the code, testing the fixes of groups.

**Symptom.** A removal was lost, and a member then posted. The admin's client lacked that post after 25 to 45 s, and `hush read` used its whole timeout.

**Cause.** After a loss, a cursor starts again at index 0 and searches for the first unread record, doubling its distance from the mailbox's end.
A shard skips `accepted_loss_round` × 2²⁴ indexes, so that search took about 60 sequential reads of indexes without a record. It needed a mailbox that
was written both before the loss and before the reader's return. The first suspects, the waits in `awaitsGroupChannel`, were not involved. The simulation
had missed it because its loss blanked records and skipped no index.

The same gap made `Cursor.CountPending` about 10⁹ until the first record was read. The channel then counted as flooded, and a flooded fork channel is not awaited.
So a member could post under a key that a removed member had, although the removal had been repeated.

A tester of the first fix found a third effect. A cursor whose next record waited for another channel kept reading the indexes in a later gap, and discarded each reply.
After several losses, such reads appeared to starve the profile log, for which they all waited: a member read 3 records in 130 s.

**Fix.** Once a read has started at an index without a record, the search doubles its distance from the cursor instead. `CountPending` leaves out multiples of 2²⁴.
A cursor reads no further than a gap until it has consumed the records before it.

**Cost.** The client now depends on the size of a shard's gaps, for an estimate only. A backlog of over 15 million records in one mailbox can be underestimated.

**Test.** `TestCatchUpAfterAnAcceptedLossIsShort` and `TestImmediatePostFollowsARepeatedRemoval` in `client`, and `skip_test.go` in `client/internal/channel`. Each fails without the fix.
