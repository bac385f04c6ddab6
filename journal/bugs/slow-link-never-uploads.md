# An upload never finishes on a slow link

**Open.** No fix is in the tree. A tester's build that added half of the round trip delivered a photo in 27 s.

**Found by** two models, as independent testers, with a proxy and a rate limit.

Texts work on both links. The file stays `queued` with no `problem`, and its retries spend the member's data.

| Link | Cause | Expected failure |
| --- | --- | --- |
| A round trip of 2 to 5 s | `submitIfDue` adds a whole round trip, although the chunks arrive after half of one. The entry refuses them as too early, and the pacer does not adapt | `session.TestChunksOfALongRoundTripArriveWhileTheirRoundIsAdmitted` |
| An uplink of 64 kbit/s | Six slots take 12 s. The connection ends after 10 s, before the Pong from which the pacer would learn | `session.TestUploadShrinksToWhatASlowUplinkCarries` |
