# A lost or refused copy of a skipped post was not written again

**Found by** the model that added [those copies](snapshot-skips-posts.md), by reading. A simulation confirmed it.

**Symptom.** A member whose welcome skipped versions asked for their posts. If the servers lost the copy, or the group was announcement-only for a time, the member never got the post.

**Cause.** An author answered each request once, and kept nothing of it.

**Fix.** An author keeps the rounds of each member's last 4 requests. It answers them again after a loss or a repeated change that may affect its copies, and once a restriction has ended.
Retaining the copies instead would have kept the text of a deleted post.

**Cost.** All of an author's copies of the last 30 days are written again, not only the lost ones.

**Test.** `client.TestLostCopyOfASkippedPostIsWrittenAgain` and `TestSkippedPostIsCopiedAfterARestriction`, which fail without the fix.
