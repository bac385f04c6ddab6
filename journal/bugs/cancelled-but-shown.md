# A text that its recipient shows becomes cancelled

**Found by** models that wrote none of the code, testing direct chats and restores of the servers.

**How it showed.** A long text was cancelled during its renewal, a held text after its retry, and an unacknowledged text after a restore of the servers. Another retry duplicated it.

**Cause.** A fragment without an attempt, or one that the mailbox lacks, was taken as proof that nobody had the text.

**Fix.** Without proof the text becomes `held`, and keeps its envelope. The answer `absent` is no proof if the record may have expired, if its round was lost, or if the client was disconnected since an attempt whose round the index shows as not committed.

**Cost.** Such a cancellation exits with an error. That includes a text whose round aborted while its sender was disconnected, which no client can tell from a restore.

**Test.** `TestShownTextWithRenewedHeadIsNotCancelled`, `TestRetriedHeldTextIsNotCancelled`, `TestShownTextIsNotCancelledAfterARollback` and `TestTextOfAnAbortedRoundIsCancelled`.
