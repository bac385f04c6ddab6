# A deleted post stayed pinned, or its unpinning named an admin

**Found by** a model, as an independent tester.

**Symptom.** If the only admin had erased its own copy, the author's deletion never unpinned the post. A member without the post saw the automatic unpinning as an admin's act.

**Cause.** Both needed the post's row.

**Fix.** A deletion is kept for as long as its post is pinned. The event is stored without an actor, whichever of the deletion and the change is read first.

**Cost.** None. Events of earlier releases keep their actor.

**Test.** `client.TestPostIsUnpinnedByNobodyWhateverAMemberHasOfIt`.
