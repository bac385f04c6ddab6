# A case of an earlier release did not recognize moved reports and copies

**Found by** a model that wrote none of the code, testing upgrades.

**Symptom.** After an upgrade, resharding raised a closed case's count of reports from 2 to 4, and reopened a case that the first release had dismissed. Separately, the report of a rewritten post opened a second case.

**Cause.** Version 3 recognizes a moved report by its stored answer, and a copy by an index of the cases. Earlier versions kept no answer of a resolved reporter, and the migration did not build the index.

**Fix.** The migration indexes the existing cases by their evidence, and records the least intake cursor. A report up to that round, of a case that an earlier version closed, has been filed, and changes nothing.

**Cost.** The migration reads each case's evidence once. A shard that was removed before the upgrade needed [another fix](removed-shard-cursor.md).

**Test.** `TestCopyJoinsACaseOfVersion2` and `TestMovedReportChangesNoCaseOfAnEarlierVersion` in `internal/role/moderation/state`. Both failed before the fix.
