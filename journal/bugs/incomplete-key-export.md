# `export-keys` succeeded without the keys that moderation had lost

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Between a loss of moderation's disks and `import-keys`, the monthly export succeeded. An operator who then destroyed the old backup, as the manual says, left earlier messages unreportable.

**Cause.** The export held whatever keys the state had, and nothing compared them with the retained directories.

**Fix.** Moderation marks such an export. The command then fails, and says to keep and import the earlier backup. It still writes the file, because an operator without a backup needs one of the new keys.

**Cost.** One optional field. Without any backup, the command fails until the lost keys would have been erased.

**Test.** `TestExportKeysFailsWhileKeysAreLost` in `internal/app/cli/operatorcli`, which failed before the fix.
