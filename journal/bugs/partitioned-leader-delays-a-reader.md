# A partition between the entry's control leader and a shard stopped that shard's reads

**Found by** a model that reran an earlier tester's script on real processes, at a load average of 30 or more.

**Symptom.** With two entry shards, the links between the leader of the group `rounds` and the three replicas of shard 2 were cut. Eight texts were then `delivered`, but one was not shown until the partition ended. That happened in 3 of 5 runs.

**Cause.** An earlier fix lets that leader keep its leadership: it gets the shard's reports through its followers, and the shard gets the write rounds' plans from them. The read and upload classes came later, and only the leader answered `JoinRound`.
So none of the shard's lanes joined a round. Members on `normal` read by live reads, which hid this until a busy machine made one miss its row. On `low`, only the write slots still read: 42% of all texts took over 6 s.

**Fix.** A join names the control replicas that its lane suspects, and a follower relays it to those. A leadership transfer was rejected, because it would never end if each control replica lacked another shard.

**Cost.** Two optional fields of `JoinRoundRequest`, and one more round trip for the lanes that are cut off. A follower of an earlier release does not relay.

**Test.** `failover.TestShardThatCannotReachThePlannerStillReads`.
