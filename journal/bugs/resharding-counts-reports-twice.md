# Resharding counted each moved report twice

Found independently by three models that wrote none of the code. After a shard was drained, `hush mod intake` showed 6 verified reports for 3.

**Cause.** The importer streams each moved report again, in case moderation has not read it, and moderation counted every copy.

**Fix.** A copy names the shard that stored the report first. Moderation counts it only if that shard was removed before moderation had read that round there.

**Cost.** One field of `ReportRecord`.

**Test.** `TestImportedReportIsCountedOnce` in `internal/role/moderation`.
