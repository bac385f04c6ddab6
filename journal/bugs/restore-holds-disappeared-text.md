# A restore returned the member's own disappeared text, without an expiry

**Found by** a model that wrote none of the code, testing clients on real processes.

**Symptom.** A backup had a disappearing text unsent. The text was then delivered, and disappeared. After a restore it stayed `held`.

**Cause.** A held direct text is settled when the contact returns it, and no contact returns a disappearing one.

**Fix.** A backup marks those texts. The profile logs the delivery and the deletion of each, and a restore applies both. Asking the contact was rejected: its answer would show whether it has read the text.

**Cost.** Two log entries for each such text. If the profile was not online after the text's expiry, the timer starts again at the restore. If it went offline before it logged the delivery, the text stays `held`.

**Test.** `client.TestRestoreSettlesADisappearingTextThatItsBackupHadUnsent`.

**Later.** The text logs its mailbox before it is written, and a restore queries that: `TestRestoreSettlesADisappearingTextWhoseDeliveryWasNotLogged`.
