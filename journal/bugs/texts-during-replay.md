# A restore lost texts that arrived during the replay, and a former contact’s

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** They were `delivered` and never shown.
- **Cause:** The request for history ended at the run’s own log entry, although later hints had been matched without the new readers. Former contacts were not asked.
- **Fix:** The request covers every matched index, and goes to each contact whose reader the log adds. A first unreadable envelope no longer waits for that request’s backoff.
- **Cost and limits:** A contact who was added and deleted after the backup gets a request, and that chat can return as a contact request.
- **Tests:** `TestTextDuringTheReplayIsRecovered`, `TestRestoreRecoversTheTextOfALaterFormerContact`
