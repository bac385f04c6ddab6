# A restore lost the texts that preceded an acceptance

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** A requester wrote before the backup, and was accepted after it. The restored profile lacked that text.
- **Cause:** The new contact’s mailboxes were probed only from the backup’s round.
- **Fix:** They are probed from the round of the request that the backup holds, or has yet to read.
- **Cost:** One read for each day of the request’s age.
- **Test:** `TestRestoreRecoversTextsFromBeforeTheAcceptance`
