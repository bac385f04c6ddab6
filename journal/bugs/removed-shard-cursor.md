# A shard removed before the upgrade let resharding count reports again

**Found by** the model that wrote [the earlier fix](earlier-cases-after-upgrade.md), as its limit.

**Symptom.** A report from between that removal and the upgrade was counted again when it moved, or reopened its case.

**Cause.** The migration recorded only the least intake cursor, which was the removed shard's.

**Fix.** It records each shard's. A report that moves after the upgrade names the shard that it came from, and is compared with that shard's cursor. One that an earlier release moved names none and may be unread, so the least cursor still applies to it.

**Cost.** One row for each shard, and an optional field in a filed report.

**Open.** A filed report without an origin is still counted again if it is streamed after the upgrade: when an earlier release moved it just before, or a key import restarts the intake. It looks the same as an unread one, which must be filed. [Rebuilding the answers](resend-without-earlier-verdict.md) limits this to the time until that pass ends. `state.TestMovedReportWithoutAnOriginAfterAnEarlierShardRemoval` is expected to fail.

**Test.** `state.TestMovedReportAfterAnEarlierShardRemoval`.
