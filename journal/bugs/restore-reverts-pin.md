# A restored author reverts its pin to the text from before an expired edit

**Found by** a model, as an independent tester, on real servers and clients with `hush cluster clock`.

**Steps.** An admin pins its post "meet at 5" and saves a backup. On day 1 it edits the post to "meet at 7", and renames the group. On day 35 it restores the backup, and accepts a new member. Every member's pin then says "meet at 5", and the new member gets the old name. After a restore on day 28, all have the new text and name.

**Cause.** The edit has expired, and the profile log does not hold it. The author copies the backup's version with a new sequence number. `Pins.ReceiveCopy` takes the greatest sequence number, even if that copy names an earlier edit.

**Status.** Open. `TestRestoredAuthorDoesNotRevertAPinToATextBeforeAnExpiredEdit` in `client` is an expected failure.
