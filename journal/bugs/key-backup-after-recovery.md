# One recovery of moderation invalidated its key backup

**Found by** two models that wrote none of the code, testing reports and the operator's procedures.

**Symptom.** After a second loss of every disk, `import-keys` succeeded, but genuine reports were `unavailable` and joins were refused.

**Cause.** An empty group generates a ratchet and issues directories from it. No backup holds that ratchet.

| Option | Result |
| --- | --- |
| Issue new epochs from the imported ratchet | The epochs that were issued before the import, up to four at once, still depend on the new one |
| Issue nothing until the import | An operator without a backup could never resume, and delivery would stop after 2 epochs |
| **Seal the new chain key to the other ratchets, in each directory** | Any backup opens the later ratchets transitively, even those of a group that never imported |

A chain key is sealed to no later epoch than its own, so it does not outlive its erasure. A third model found that disks from before a recovery lacked the later ratchet, so a running group opens the sealed keys too.

**Cost.** Each directory grows by about 90 bytes for each of the first 8 losses. Wiping moderation no longer invalidates a stolen key backup.

**Tests.** `moderation.TestOneKeyBackupSurvivesRepeatedLosses`, `moderation.TestRollbackToBeforeARecoveryRestoresItsKeys`.
