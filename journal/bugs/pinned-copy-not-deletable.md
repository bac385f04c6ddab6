# A later admin could not delete a pinned post

**Found by** a model, as an independent tester.

**Symptom.** An admin who had joined after a pinned post could unpin it, and not delete it for everyone.

**Cause.** A deletion needed the post's row, and that admin has only a copy.

**Fix.** The deletion of a copy names its post. The page does not offer that, and no member can delete a copy only for itself.

**Cost.** None.

**Test.** `TestAdminWhoHasOnlyAPinnedCopyCanDeleteItsPost`.
