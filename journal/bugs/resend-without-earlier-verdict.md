# A resend without a verdict reopened a case of an earlier release (partly open)

**Found by** the models that wrote the fixes for [earlier resolutions](resolution-before-upgrade.md) and [removed shards](removed-shard-cursor.md), as their limits.

**Symptom.** A reporter who had not read the verdict, or had not upgraded, resent a dismissed report and reopened its case. After the removal of a shard, a key import counted an earlier report again.

**Cause.** The first two releases deleted a reporter once it was answered, so both looked like a new reporter's report.

**Fix.** Moderation's leader reads each shard's reports up to the cursor of the upgrade, beside the intake. If the audit log has a closure that answered one, it stores that answer. It uses the command that confirms a delivery, so no command changes.
Restarting the intake instead would hold new reports behind 32 days of old ones, and write every verdict again.

**Cost.** The pass saves no position. Each new leader therefore verifies the earlier reports again until they expire, within 32 days. A network without an earlier closure skips it.

**Open.**
- A report that is filed before the pass has reached its first attempt is not recognized. The attempts can be in different shards, so the intake would have to wait for every shard's pass, and one stopped shard would stop all reports.
- The pass can precede the intake at a report that an earlier release moved before it was read. That reporter gets the resolution, and is not counted.
- Nothing identifies a reporter whose first attempt, or its key, was erased before the upgrade, except the verdict that it may hold. No fix is possible there.

**Tests.** `moderation.TestUpgradeRecognizesTheReportersOfAnEarlierClosure`, which failed before the fix. `TestResendWithoutAVerdictDoesNotReopenACaseOfVersion2`, `TestErasedReporterOfVersion2GetsItsResolution` and `TestMovedReportWithoutAnOriginAfterAnEarlierShardRemoval` in package `state` have no such pass, and are expected to fail.
