# A block discarded earlier posts that were not yet fetched

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** A post that was delivered before a block, and fetched during it, never appeared and could not be reported. A direct text appeared after the unblocking.

**Cause.** A contact's channel pauses during a block, but a group's is read, and a current block covered every round.

**Fix.** Such a post is verified and kept, and is shown at the unblocking if it can still be reported. Showing it at once would let a blocked member's backlog go on appearing. A request had the same fault. It is now stored, and hidden like one that was read before the block.

**Cost.** The profile holds those posts for up to 32 days.

**Test.** `client/block_post_test.go`.
