# A sender saw a timer on a text that its recipient kept

**Found by** a model that wrote none of the code, testing clients on real processes.

**Symptom.** A recipient who was offline turned the timer off and on again. It kept a text from between the two changes, while the sender's copy disappeared.

**Cause.** Both changes were stored in one round, in either order. The sender ignored the one that a later one had overtaken.

**Fix.** A client keeps the sequence numbers of the contact's last 16 timers. An overtaken change applies to the member's texts from its round until the next change.

**Cost.** One optional field in the profile.

**Test.** `client.TestOvertakenWithdrawalCancelsTheTimersOfItsInterval`.
