# Erasing a profile left the damaged one that it had replaced

**Found by** a model, as an independent tester.

**Symptom.** After a restore over a damaged database, **Erase the copy here** left the old keys and history in `damaged-NUMBER/`.

**Cause.** The erasure removed only the current store's files.

**Fix.** It also removes the stores in those subdirectories.

**Cost.** None.

**Test.** `store.TestEraseRemovesTheDamagedStoreThatARestoreReplaced`.
