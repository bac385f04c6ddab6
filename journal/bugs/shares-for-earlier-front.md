# Live reads ended during an upgrade

**Found by** the upgrade rehearsal, in which 36% of the deliveries were live.

**Symptom.** From the upgrade of the first of hops 2 to 4 until that of the entry, which can be days later, members read only through the mix. The median latency rose from 0.5 s to 1.7 s or more.

**Cause.** A window had shrunk from 32 segments to 16, and share workers refused an earlier front's. The first fix only accepted them. The worker then trimmed the window, and so computed shares of another table.
Every server's metrics looked healthy, and the median was 3.2 s, because members waited for rows that never decrypted.

**Fix.** A worker accepts 32 segments, and never trims: the front alone decides what a table holds.

**Test.** `TestRequestMayHaveTheWindowOfAnEarlierFront` and `TestTableHasEverySegmentOfAnEarlierFront` in `internal/role/share`, and `scripts/rehearse-upgrade`.
