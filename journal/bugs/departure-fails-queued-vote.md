# A departure failed a queued vote

Found by a model, as an independent tester.

- **Symptom:** A member voted and left. The vote became `failed`, while a later post was delivered.
- **Cause:** The departure waited for posts, and not for responses.
- **Fix:** It waits for both. A lost response is repeated until the departure is queued.
- **Cost:** None.
- **Test:** `TestDepartureFollowsAQueuedVote`, `TestDepartureFollowsAVoteThatTheServersLost`
