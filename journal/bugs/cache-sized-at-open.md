# A shard that had started empty kept the least block cache

**Found by** a model that wrote none of the code, measuring a shard with 30 days of synthetic keys.

**Symptom.** With 450 million keys, a write took 126 to 130 µs to commit, against 6 to 9 µs after a restart.

**Cause.** The cache's size was computed from the files only when the database opened, so the bloom filters outgrew its 256 MiB.

**Fix.** Pebble cannot resize a cache, but it can reserve a part of one, which takes no memory. So each cache has the maximum size, and every 10 s its reservation is set to the excess.
A size from the machine's memory was rejected: a node can host two databases, and tests host dozens.

**Cost.** One listing of the database's directory every 10 s. The full-size benchmark was not repeated.

**Test.** `pebblestate.TestCacheOfAnOpenDatabaseFollowsTheData`.
