# Resharding restarted a report's retention

**Found by** a model that wrote none of the code, reading the mailbox tier. It was reproduced on the state machine, and not on real processes.

**Cause.** An imported report is stored under the round of its import, so that moderation's cursor reaches it. Erasure went by that round, so each move kept the report for up to 32 more days.

**Fix.** An import also writes a key under the report's own round, through which erasure finds the copy. Copies that an earlier release imported keep their later expiry.

**Cost.** One small key for each moved report, within state machine version 3.

**Test.** `TestImportedReportKeepsItsExpiry` in `internal/role/mailbox`.
