# A full shard made a committed round partial

**Found by** a model that compared the guarantees with the goal that a round is delivered completely or not at all.

**Symptom.** With one full mailbox shard, a committed round stored the messages of the other shards, and refused that shard's.

**Cause.** Each shard had its own write limit.

**Fix.** The control leader gives all shards the strictest limit among those that own, or are about to own, addresses. A round then stores all of its messages or none, while reads and reports continue.
Aborting such rounds would also have stopped reads and reports. The limit is chosen before the command is proposed, so an earlier release's log replays unchanged.

**Cost.** One full shard of N now stops all messages, in place of one in N. Addresses rotate, so that had already delayed every conversation at times, and split long texts. Draining the shard, or growing its disk, ends it.

**Tests.** `mailbox.TestRoundStoresNoMessageWhileOneShardIsFull` and `TestOnlyAShardThatCanOwnAddressesLimitsTheOthers`. They replace an expected failure in `client.TestFullDiskRefusesMessagesOnly`, which had one shard, and so no partial round.
