# An outage delays uploads, and spends their quota

**Open.** No fix has been tried.

**Found by** two models, as independent testers, with real processes.

| Symptom | Cause | Expected failure |
| --- | --- | --- |
| After an outage of 70 s, photos followed their texts by 16 to 45 s | The planner refuses an upload as overload for every skipped write round. The member's backoff then grows to a minute | `lane.TestOutageRefusesNoUploadAsOverload` |
| After 2 minutes without a chunk store, a file was refused for 9 hours | The entry charges the slots of failed rounds | `entry.TestFailedUploadRoundIsNotCharged` |
| A cancelled upload kept retrying meanwhile | Only progress makes an upload notice its cancellation | `client.TestCancellationEndsAnUploadWithoutProgress` |
| After a loss of the chunk store, a file of 10 KB was refused for 20 hours | `CheckQuota` counts the repetitions of up to 32 days ahead of a new file | `client.TestRepeatedUploadsLeaveQuotaForANewFile` |

The hours are those of a burst of 5 MB.
