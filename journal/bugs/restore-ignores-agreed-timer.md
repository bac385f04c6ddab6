# A restore ignored an agreed timer

Found by a model, as an independent tester.

- **Symptom:** While the contact was offline, a restored profile sent texts that both sides kept for good.
- **Cause:** The log had only this member's timer. The contact's was in an envelope that the backup cannot decrypt.
- **Fix:** The log has the contact's choice. A text that was written before the replay is sealed again with the timer.
- **Cost:** One register for each contact who has set a timer.
- **Test:** `TestRestoreKeepsAnAgreedTimerWhileTheContactIsOffline`
