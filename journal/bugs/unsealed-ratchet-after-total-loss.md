# A backup did not derive the keys from after the loss of every server

**Found by** a model that wrote none of the code, testing [the fix of that import](import-after-total-loss.md).

**Symptom.** After a later loss of moderation's disks, the same backup left a text permanently unreportable.

**Cause.** The new group knew no earlier directory, so its first directories sealed their chain key to nothing.

**Fix.** An import issues again each directory whose keys the backup does not derive, with the same keys and the sealed chain key. A first attempt waited for the hops to publish again, which they do only if their keys are missing.

**Cost.** A second directory for each such epoch. A second loss before any import still loses those keys.

**Test.** `moderation.TestBackupDerivesTheKeysFromAfterTheLossOfEveryServer`.
