# Upload fragments have no total bound

**Found by** a model that wrote none of the code, reading the entry. It is **open**, and was not reproduced.

**Symptom.** A member's connection can keep 128 KiB of an unfinished submission in a replica's memory for as long as it sends pings. That is 1.3 GB for 10,000 connections (computed).

**Cause.** `joinFragments` bounds each connection's fragments. They do not count in the lane's `bufferedSize`, and do not expire.

**Possible fix.** Count them in one total for the replica, and drop them after `MaxChunkLead`. The next fragment of a dropped submission must then get a refusal, where today a wrong offset ends the connection.

**Test.** None. `entry.FuzzJoinFragments` checks only the bound of one connection.
