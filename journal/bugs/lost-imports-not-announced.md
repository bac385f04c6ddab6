# A lost shard did not announce the records that it had imported

Found independently by three models that wrote none of the code. Texts that had moved to an added shard were never written again after that shard's loss.

**Cause.** The loss started at the first round that the shard had committed, but imported records keep their earlier rounds.

**Fix.** A wiped shard, and one that gets a partition which it has neither owned nor imported, announces all rounds so far. Reading found two related faults. A source that has handed over may stage no further round, so its importers now report its losses. An importer took the reused index of a rolled-back source for an expiry and removed the whole mailbox, and now removes only the lost records.

**Cost.** Clients write up to 30 days of messages again.

**Test.** `TestEveryLostRoundIsAnnouncedAndNoIndexIsReused` in `internal/role/mailbox`, and `TestImportKeepsRecordsThatSurviveRollbackOfSource`.
