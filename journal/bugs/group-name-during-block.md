# A block discarded its admin's rename of a group

**Found by** a model that wrote none of the code, testing clients on real processes.

**Symptom.** A rename that was stored before a block of its admin, and fetched during it, was missing after the unblocking.

**Cause.** A block deferred only texts and display names.

**Fix.** It also defers the earlier renames, and the newest one of its own time. They apply at the unblocking, unless another admin's rename is later.

**Cost.** A name that is over 30 days old by then is dropped, because it could not be reported.

**Test.** `client.TestBlockedAdminsRenameAppliesAfterTheBlock`, which fails without the fix.
