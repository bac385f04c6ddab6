# A replica on a hung disk counted as ready

**Found by** a model, as an independent tester, who froze a chunk store's file system for 90 s.

**Symptom.** The status named no problem, although the store had no spare replica.

**Cause.** Readiness followed only Raft's state, which a blocked write does not change.

**Fix.** A replica of any group is stalled while a write of its log has been blocked for 10 s. Its node is then unready, names the group, and confirms no removal. An idle chunk store commits an empty command about every 6 s, so it shows this too.

**Test.** `replica.TestBlockedLogWriteStallsAReplica`.
