# Recovered moderation erased keys before their import

**Found by** two models that wrote none of the code, testing reports and the operator's procedures.

**Symptom.** After the loss of every disk, timely reports of messages that were over 32 days old at the recovery got no case.

**Cause.** The empty group passed over every report as unreadable, so its erasure floor rose within seconds. The import advanced the backup to that floor.

**Fix.** The import of a ratchet that the state never held lowers the floor, which rises again behind the restarted intake. An `Expire` command that was planned
before the import does nothing. Waiting for an import instead would never erase keys in a network without a backup.

**Cost.** The imported keys stay on disk until the retained reports have been read again. It needs state machine version 3.

**Test.** `moderation.TestLateKeyImportRebuildsATimelyCase`.
