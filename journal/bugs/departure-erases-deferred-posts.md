# Leaving a group erased the posts that waited for an unblocking

**Found by** the model that fixed [posts from before a block](post-before-block.md).

**Symptom.** A member blocked an author, fetched that author's earlier post, and left the group. After the unblocking, the post was missing and could not be reported. A removal had the same effect.

**Cause.** Deferred posts and names were stored with the group's fragments, which are erased when a membership ends.

**Fix.** They have their own prefix, which is erased with the chat, or after 32 days.

**Cost.** None.

**Test.** `client.TestPostFromBeforeABlockOutlastsADeparture`, which fails without the fix, and `TestDeletingAChatErasesItsDeferredPosts`.
