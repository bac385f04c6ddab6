# An entry replica that cannot reach the mailbox tier stalls its members (open)

**Found by** a model that wrote none of the code, checking a record of clients' requests.

**Symptom.** The replica's members got their texts 8 to 9 s late, while rounds committed. Nothing was lost. The second release does the same.

**Cause,** by reading. The replica sends its members elsewhere only 3 s after its peers have released a round whose decision it lacks.

**Fix.** None tried. Evicting on isolation alone would disconnect every member during an outage of the whole mailbox tier.

**Test.** `TestReplicaThatCannotReachTheMailboxTierReleasesItsMembers` in `internal/role/entry`, which is expected to fail.
