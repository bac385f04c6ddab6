# Revoking a link while offline dropped its unfetched requests

Found by a model that wrote none of the code, reading the code.

- **Symptom:** A request from before the revocation was never shown.
- **Cause:** The link’s keys were erased if no request was known, however long the client had been offline.
- **Fix:** The link is read up to the round of the revocation. The first open round corrects a fast clock.
- **Cost:** The keys stay until the profile is next online. A slow clock still drops the requests of the difference.
- **Test:** `TestOfflineRevocationKeepsEarlierRequests`
