# During a flood, a member shows a post under another tag (open)

**Found by** a model that fixed group bugs, running new seeds of `client.TestModel`.

**Symptom.** A member flooded a group, posted and left, while an admin accepted a request. The admin showed the post with another tag than its author's.

**Cause.** Not confirmed. The admin probably read the copy for the new member before the original, which was behind the flood.

**Fix.** None tried.

**Test.** `client.TestEarlierMemberOfAFloodedGroupShowsTheOriginalPost`, which is expected to fail.
