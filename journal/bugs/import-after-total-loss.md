# `import-keys` refused a valid backup after the loss of every server

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** The command said that the backup might be from another network. Genuine reports got no verdict.

**Cause.** The import kept only the ratchets that matched a directory, and no server had one. It also silently dropped the unmatched ratchets of a backup that it accepted.

**Fix.** A backup names its network, and all of its ratchets are then imported. Reporters supply the directories.

**Cost.** 32 bytes in a backup. An unmatched backup of the first two releases cannot be told from another network's, and needs `--force`. Until a reporter supplies a directory, no server has evidence of the loss, so the status and `export-keys` show no problem.

**Test.** `moderation.TestBackupIsImportedAfterTheLossOfEveryServer`.
