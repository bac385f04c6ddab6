# The restore procedure omitted a replica that had been replaced

**Found by** a model that wrote none of the code, testing the operator's procedures.

**Symptom.** After a restore of every server from before a replica's replacement, no round committed, and the status named no peer.

**Cause.** The restored replicas wait for every member of their stored membership (I8). The status named only peers of the topology.

**Fix.** The procedure now has the step that recovered the finder's group: `bootstrap --keep-state`. The status lists such a replica as unreachable.

**Cost.** Rounds stop until the operator acts.

**Test.** `TestStatusNamesAnAwaitedVoterThatTheTopologyLacks` in `internal/node/server`, which failed before the fix.
