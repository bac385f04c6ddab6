# A stop of moderation revoked unused invites

**Found by** a model that wrote none of the code, reproducing recorded faults.

**Symptom.** After a clean stop of 9 min 21 s, an unused invite was revoked. The documented limit was 10 minutes.

**Cause.** A gap in moderation's heartbeats counted as a restore of every server, and was measured from the last heartbeat, up to a minute before the stop.

**Fix.** An entry replica that has run throughout the gap shows that no such restore happened, so an outage of moderation alone revokes nothing. The gap is stored until
the entry answers, and joins wait for that answer anyway. Every replica is asked, because another model found that the first to answer may have restarted. It is measured from when the next heartbeat was due.

**Cost.** A restore of every server is detected from an age of 11 minutes, instead of 10. A longer stop of both moderation and the entry still revokes, because it leaves the same state as a restore.

**Tests.** `moderation.TestOutageKeepsUnusedInvites`, `moderation.TestOutageKeepsUnusedInvitesWhileOneEntryReplicaRuns`, `state.TestHeartbeatGapRevokesInvitesOnlyIfTheEntryRestartedToo`.
