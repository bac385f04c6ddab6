# A restore delivered a retried text a second time

Found by a model, as an independent tester.

- **Symptom:** A backup held a text that its author then cancelled and retried. Retrying the held copy showed it twice.
- **Cause:** A retry replaced the envelope, and logged no deletion of the former one.
- **Fix:** It logs one, and the new envelope waits for that. A restored profile reads the log before it sends a held text, and refuses to retry a failed one until then.
- **Cost:** A retry or a resealing waits for one log entry.
- **Test:** `TestRetriedTextIsNotDeliveredAgainByARestore`
