# An upload never finished on a slow link

**Found by** two models, as independent testers, with a proxy and a rate limit.

- **Symptom:** At a round trip of 2 to 5 s, or on an uplink of 64 kbit/s, texts worked. The file stayed `queued` with no `problem`, and its retries spent the member's data.
- **Cause:** Chunks had to arrive within 2 s of their round. The client added a whole round trip instead of half, and so was too early. On the slow uplink, the connection timed out before the one Pong from which it would have learned the rate.
- **Fix:** [Paced fragments, and an entry that holds early submissions](../upload-flow-control.md#slow-links). A link without room for chunks has the problem `slow_link`.
- **Cost:** Each upload sends up to 3 KB of padding, or 6 KB after a delay. A replica holds up to 32 MiB of early chunks.
- **Test:** `TestChunksOfALongRoundTripArriveWhileTheirRoundIsAdmitted`, `TestUploadShrinksToWhatASlowUplinkCarries` and `TestUplinkWithoutRoomIsReportedAndSpared`

A model, as an independent tester, found two regressions of that fix before its release: a path that became longer collapsed the rate, and a slow period outlasted itself by 77 s.
`TestUploadKeepsItsRateOnAPathThatBecomesLonger` and `TestUploadSpeedsUpWithItsUplink` cover them.
