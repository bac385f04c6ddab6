# A new key backup could not rebuild an unresolved case of an old message

**Found by** a model that wrote none of the code, testing the operator's tools on a real cluster.

**Symptom.** A message was reported on day 29, and the backup was replaced on day 33. After the loss of moderation's disks, the case was not rebuilt, although the mailbox tier retained its report.

**Cause.** The message's envelope key was erased on day 32, so only the lost case named its sender.

**Fix.** A backup holds the case ID and sender of each unresolved case whose key is erased. After the import, a timely report with a valid chain and that ID gets that sender. Delaying the erasure instead would keep a whole epoch's senders recoverable for one case.

**Cost.** The backup names those senders, without any text. At first it had [room for only 3,000](backup-case-limit.md). An earlier release cannot import a backup that has any. A closed case of such a message is not rebuilt.

**Test.** `moderation.TestBackupFromAfterTheErasureRebuildsAnUnresolvedCase`.
