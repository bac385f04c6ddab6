# A restored author reverts its pin to the text from before an expired edit

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** An admin pins its post "meet at 5" and saves a backup. On day 1 it edits the post to "meet at 7", and renames the group. On day 35 it restores the backup, and accepts a new member. Every member's pin then says "meet at 5", and the new member gets the old name. After a restore on day 28, all have the new text and name.

**Cause.** The edit has expired, and the profile log does not hold it. The author copies the backup's version with a new sequence number. `Pins.ReceiveCopy` takes the greatest sequence number, even if that copy names an earlier edit.

**Fix.** A restored author takes its own later text and name from its renewed posts, from a checkpoint, or from the signed post that other members relay. It reads those before it sends a copy. Its history still has the backup's version, marked with `lacks_actions`. See [the design](../expiring-state.md).

**Cost.** While an author is away, up to 32 members each relay its pins and name once in 20 days.

**Test.** `TestRestoredAuthorDoesNotRevertAPinToATextBeforeAnExpiredEdit` in `client`.
