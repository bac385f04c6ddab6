# A text that its recipient shows becomes cancelled

**Found by** a model that wrote none of the code, testing direct chats.

**How it showed.** A long text was cancelled during its renewal, or a held text after its retry. Another retry duplicated it.

**Cause.** A fragment without an attempt was taken as proof that nobody had the text.

**Fix.** Without proof the text becomes `held`, and keeps its envelope. One case is open: if a restore of the servers erases a text whose acknowledgement was lost, its sender cannot tell that from an aborted round.

**Cost.** Such a cancellation exits with an error.

**Test.** `TestShownTextWithRenewedHeadIsNotCancelled` and `TestRetriedHeldTextIsNotCancelled`. `TestShownTextIsNotCancelledAfterARollback` is expected to fail.
