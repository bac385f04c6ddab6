# During a flood, a member kept a post under another tag

**Found by** a model that fixed group bugs, running new seeds of `client.TestModel`.

**Symptom.** A member flooded a group, posted and left, while an admin accepted a request. The admin showed the post with another tag than its author's.

**Cause.** The post was stored under the previous key, so its author wrote a copy for the new member. The addition overtook the flood, so the admin read that copy first, and discarded the original as a duplicate.

**Fix.** A valid original replaces the round, the tag and the evidence of a copy that is up to a day later. The post is shown once.
Until the backlog is read, the post has the copy's tag, which is reportable too. Waiting for the original was rejected: a copy has the same bytes as a first post, so every post that was written before a flooder's removal and stored after it would wait behind the flood.

**Cost.** One lookup for each post, and a second verification of such a post.

**Test.** `client.TestEarlierMemberOfAFloodedGroupShowsTheOriginalPost` and `TestModelOfAFloodShowsOneTag`, which fail without the fix.
