# A cancelled reaction kept a deleted post pinned

**Found by** a model, as an independent tester.

**Symptom.** An admin with a cancelled reaction to a pinned post did not unpin it after its deletion.

**Cause.** The check for an unsent deletion tested any unsent action.

**Fix.** It looks for a delivered deletion.

**Cost.** None.

**Tests.** `TestCancelledReactionDoesNotKeepADeletedPostPinned`.
