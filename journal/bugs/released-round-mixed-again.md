# A chain without a record of a round mixed it again

**Found by** a model that wrote none of the code, reading the tests. The test of released rounds had stopped using the production fetch after it failed.

**Symptom.** With real roles in one process, every hop was restarted 2 s after a round committed. A fetch by the mailbox tier then made all five hops mix that round again. The bytes are identical, so the harm is load:
a front's first session asks for six past rounds, and [that once stopped a network](../forward-pass.md).

**Cause.** Only the node that ran a round's reply task remembers its release, in memory. Any other node asks the previous hop and passes on its refusal, so one replaced exit node is harmless.
But after a restart or the loss of a site no hop has the record, and the entry shard served its onions for 5 s after the decision.
The test's own failure had another cause: its polling fetches gave the other exit nodes a copy before the release, which they then served from memory.

**Fix.** Every repetition starts at the `Sealed` stage. A replica now serves a decided round only while it waits for that round's replies, or for 1.75 s after the first.
Its refusal is not final, so a failover in the reply pass still gets the onions from the replica that waits. A replicated record at each hop was rejected on paper: it adds five commits to each round, and forbids that failover.

**Cost.** Such a late request waits up to 5 s for the shard's release, and is then refused. A node that ran only a copy of a forward task holds it until the round's timeout, and later hops that all lack the record can still use that copy.

**Test.** `entry.TestRestartedChainDoesNotMixADecidedRoundAgain` fails without the fix. `mix.TestFetchOfAReleasedRoundPeelsNothingOnAnyExitNode` uses the production fetch against each exit node, before and after its restart.
