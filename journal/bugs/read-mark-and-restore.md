# A restore dropped unread disappearing texts, and returned read ones

**Found by** three models, as independent testers, with real processes.

**Symptoms.**

1. A member read the newest 24 of 150 texts, and restored a backup. 57 older ones were never shown.
2. A long post that was completed after a short one had been read was never shown.
3. Posts that were read while their group was behind were shown again.
4. A backup that was over 30 days old showed its unread texts again, although they had been read and had disappeared.

**Cause.** The log held a high-water mark of sequence and round. It covered unread texts (1, 2), was skipped to avoid that (3), and expired after 30 days (4).

**Fix.** The log names each text that was read, and keeps a cumulative round for older backups. See [what was shown](../shown-texts.md). The disappearance of an own text that a backup holds unsent is logged as a deletion, which does not expire.

**Cost.** Register kind 31 is new. It takes 9 bytes for each read text, and one register a day for each chat in which a disappearing text was ever read. The marks of earlier releases still count until they expire.

**Tests.** `client.TestRestoreShowsExactlyTheUnreadPartOfABacklog`, `TestRestoreShowsAnUnreadPostThatWasCompletedAfterAReadOne`, `TestBackupOfAnyAgeReturnsOnlyTheUnreadTexts`, `TestOldBackupKeepsATextThatArrivedAfterALaterOneWasRead`, and the mix `reading` of `TestModel`.
