# A rounds leader excluded a shard that only it could not reach

**Found by** a model that wrote none of the code, testing faults.

**Symptom.** That shard's messages stayed queued.

**Cause.** It planned from its own reports alone.

**Fix.** It fetches its peers' reports while a shard seems silent.

**Cost.** One new call between the entry's nodes.

**Test.** `server.TestRoundsIncludeAShardThatOnlyTheLeaderCannotReach`.
