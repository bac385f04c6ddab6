# A resolution from before the upgrade could not be repeated

**Found by** a model that wrote none of the code, testing the fix of [missed resolutions](bug-missed-resolution.md).

**Symptom.** The second release dismissed a case, and its reporter returned on day 31, after the upgrade. The resend reopened the case. After day 32 the report stayed `overdue`.

**Cause.** That release had forgotten the reporter, so the upgrade had no answer to store.

**Fix.** The upgrade indexes the audit log's closures by case ID. A resend carries its signed verdict if that is from an earlier release, which proves that the report was filed, and when. Moderation computes the case ID from the report, which needs no keys, and repeats the first closure from that time on.

**Cost.** One row for each earlier closure, and about 120 bytes in such a resend. It needs an upgraded client that has read its verdict. Without a verdict, a resend within the report window still counts as a later report, and one after it stays `submitted`.

**Open.** A resend without a verdict cannot be told from a new reporter's report by the state alone: the earlier release leaves the same tables whichever of two members reported first. Treating both as resends would let a dismissal answer a later report. Reading all retained reports again at the upgrade could rebuild the answers, but would hold new reports behind 32 days of old ones, to save a moderator a second dismissal. It was not built.

**Tests.** `state.TestResolutionOfVersion2IsFoundAfterItsCaseIsDeleted`, `moderation.TestEarlierVerdictNamesItsCaseWithoutKeys`, `client.TestResendCarriesAVerdictOfAnEarlierRelease`. `state.TestResendWithoutAVerdictDoesNotReopenACaseOfVersion2` is expected to fail.
