# A run of one second hid what then expired

**Found by** a model, as an independent tester, with real processes and shifted clocks.

**Symptom.** A member ran for 0.9 s on day 25 of an absence, and returned on day 33. Its post reached a member who had been removed on day 0. Delivered texts were missing, without a notice.

**Cause.** The notice, the request for contacts' timers and the hold on posts were computed from the last round whose index had been applied. The short run advanced that with its digests. The records waited in cursors, and the reply that showed their expiry removed those silently.

**Fix.** `receive.ExpiryDetector` examines the oldest unread round of each channel before each index and each reply. See [the read horizon](../read-horizon.md).
A replay of copied files also starts at the log's oldest unread round (`TestShortRunOfCopiedFilesHidesNoPartOfTheirAbsence`).

**Cost.** A cursor has one more optional field. A digest's false match, or a mailbox that was listed only for records from before the absence, gives the notice too.

**Tests.** `client.TestShortRunHidesNoExpiredRemoval`, `TestShortRunHidesNoExpiredRecord`, `TestShortRunHidesNoExpiredTimerWithdrawal`, `TestRecordThatExpiresDuringACatchUpCausesANotice`, and the mix `expiry` of `TestModel`.
