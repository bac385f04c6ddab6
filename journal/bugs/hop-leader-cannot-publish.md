# A hop's leader that could not reach moderation stopped the network

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** With only hop 3's leader cut off from moderation, no round committed once the published epochs had ended.

**Cause.** Only the leader published the hop's keys.

**Fix.** Every 2 s, a follower publishes the committed keys that its directory lacks. It generates none: the leader generates those of all coming epochs before it calls moderation. In a first version it generated one for each timeout, which a second model found too slow for epochs of 4 s. Resigning, as other leaders do, was rejected on paper: an outage of moderation would then cause elections at every hop.

**Cost.** One read barrier for each follower in 2 s.

**Test.** `server.TestHopPublishesKeysWhileItsLeaderCannotReachModeration`.

## The same mistake in erasure

Only the leader raised the floor, so a hop erased no key while its leader could not reach the mailbox tier. Followers now raise it too, once in 32 rounds. That costs one stream of decisions for each follower.
It was found by reading, and `server.TestHopErasesKeysWhileItsLeaderCannotReachTheMailbox` shows it.
