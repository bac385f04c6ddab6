# After the loss of every server, no status showed the lost opening keys

**Found by** a model that wrote none of the code, testing [the import after such a loss](import-after-total-loss.md).

**Symptom.** Every node was ready without a problem, and `export-keys` succeeded, so an operator could destroy the only useful backup.

**Cause.** The only evidence of a lost key was a directory that named it, and no server had one.

**Fix.** A bootstrap without state, for a later incarnation than the first, leaves a marker. If the group then starts without a ratchet, which excludes a survivor, its state records the time. The status and `export-keys` report lost keys until an import adds some, or the reporting window has passed.

**A second loss.** Any import that added keys cleared the status, also that of a backup which was itself exported while keys were lost. A backup now records that it is incomplete, and its import leaves the status
(`moderation.TestIncompleteBackupDoesNotClearTheLostKeys`). A backup of the first three releases has no such mark, but its export failed with the same warning from the third on.

**Cost.** A field in a command and one in the totals, within the unreleased state machine version 3. Servers that are all bootstrapped as incarnation 1 again cannot be told from a new network.

**Test.** `moderation.TestStatusNamesLostKeysAfterTheLossOfEveryServer` failed before the fix. `TestStatusNamesNoLostKeysWithASurvivor` and `TestStatusNamesNoLostKeysAfterTheirExpiry` show its limits.
