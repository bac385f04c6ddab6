# An outage delayed uploads, and spent their quota

**Found by** two models, as independent testers, with real processes, and by the alert at full size.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an outage of 70 s, photos followed their texts by 16 to 45 s | Every skipped round refused uploads as overload, and the member's backoff grew to a minute | The member waits for [a permit](../upload-flow-control.md), which follows the first round that works. Photos now follow by 0.3 to 2.5 s | `TestUploadWaitsOutAnOutageWithoutChunksAndResumesAtOnce`, `TestUploadWaitsForTheStoreWithoutSendingChunks` |
| After 2 minutes without a chunk store, a file was refused for 9 hours | The entry charged a round when it sealed it | It charges with the replies, and seals no chunk while rounds keep failing | `TestFailedUploadRoundIsNotCharged` |
| A cancelled upload kept retrying meanwhile | Only progress made an upload notice its cancellation | Every transaction is checked for it | `TestCancellationEndsAnUploadWithoutProgress`, `TestEntrySeesTheSameFramesForAFileACancelledFileAndCover` |
| After a loss of the chunk store, a file of 10 KB was refused for 20 hours | `CheckQuota` counted the repetitions of up to 32 days ahead of a new file | They follow new files, and leave a quarter of the burst | `TestRepeatedUploadsLeaveQuotaForANewFile` |
| By reading: a full store's refusals spent five times the quota's refill on one photo | The entry cannot see a refusal, and the client retried every 5 minutes | The delay doubles, until the attempts take half of the refill | `TestFullStoreDoesNotSpendTheQuota` |

The hours are those of a burst of 5 MB.

**Cost:** The member link has four new fields, so a new client uploads only to an upgraded entry. A cancelled upload of up to 36 slots that has connected still sends them, as no-ops.
Lost files return more slowly beyond three quarters of a burst, and a photo can follow the repair of a full store by 53 minutes.
