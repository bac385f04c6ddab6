# A lost post does not reach a reader who was removed later

**Found by** a model that wrote none of the code, checking a record of clients' requests.

**Symptom.** Two posts were delivered 2 s before a reader's removal, and a restore of every server erased them unread. They stayed `delivered`, and that reader never showed them.

**Cause.** Not diagnosed. A copy that is written after the removal must not be readable by the removed member, which probably excludes it.

**Fix and cost.** Open. No fix was tried.

**Test.** `client.TestLostPostReachesAReaderWhoWasRemovedLater` is an expected failure. Without the restore, the reader shows the post.
