# Mailbox control had a data race at its start

**Found by** the race detector, in `moderation.TestStatusNamesNoLostKeysAfterTheirExpiry`, which stops nodes right after their start.

**Cause.** `Control.Run` assigned to its context parameter while another goroutine read it.

**Fix.** The derived context has its own variable.

**Cost.** None.

**Test.** That test, under the race detector.
