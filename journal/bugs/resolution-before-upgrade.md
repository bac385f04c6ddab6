# A resolution from before the upgrade could not be repeated

**Found by** a model that wrote none of the code, testing the fix of [missed resolutions](missed-resolution.md).

**Symptom.** The second release dismissed a case, and its reporter returned on day 31, after the upgrade. The resend reopened the case. After day 32 the report stayed `overdue`.

**Cause.** That release had forgotten the reporter, so the upgrade had no answer to store.

**Fix.** The upgrade indexes the audit log's closures by case ID. A resend carries its signed verdict if that is from an earlier release, which proves that the report was filed, and when. Moderation computes the case ID from the report, which needs no keys, and repeats the first closure from that time on.

**Cost.** One row for each earlier closure, and about 120 bytes in such a resend. It needs an upgraded client that has read its verdict. [A later fix](resend-without-earlier-verdict.md) covers the others.

**Tests.** `state.TestResolutionOfVersion2IsFoundAfterItsCaseIsDeleted`, `moderation.TestEarlierVerdictNamesItsCaseWithoutKeys`, `client.TestResendCarriesAVerdictOfAnEarlierRelease`.
