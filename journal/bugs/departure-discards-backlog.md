# Leaving a group discarded its unread posts

**Found by** a model that wrote none of the code, testing clients on real processes.

**Symptom.** An offline member ran `hush group leave`. Of 100 posts that were delivered before that, 11 and 21 were shown in two runs. The others could not be reported, and no gap was marked.

**Cause.** A departure counts once the channel of changes has been read, and the keys were erased at that moment.

**Fix.** The departure takes effect as before, and the member then only reads, until it has every post up to that round. Deleting the chat ends that at once.
Delaying the departure instead would let a flood keep a member in the group.

**Cost.** The keys stay until the backlog is read, and the member cannot ask to join again before that.

**Test.** `client.TestDepartureKeepsTheUnreadPosts`, which fails without the fix, and `TestDepartureWaitsForNoFlood`.
