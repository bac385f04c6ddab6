# An entry replica that could not reach the mailbox tier stalled its members

**Found by** a model that wrote none of the code, checking a record of clients' requests.

**Symptom.** The replica's members got their texts 8 to 9 s late, while rounds committed. Nothing was lost.

**Cause.** The replica sent its members elsewhere only 3 s after its peers had released a round whose decision it lacked. A dedicated front never did.
A front that was a relay also kept the other fronts' requests for segments and round keys waiting until the round's timeout.

**Fix.** Each plan already comes with the control group's last decision. A node that lacks two of those, and reaches no mailbox control replica, disconnects its members.
Isolation alone would disconnect every member during an outage of the whole mailbox tier, and any node can miss the last decisions before one. So the evidence also expires after about 3 s.
A relay that reaches no mailbox control replica refuses its requests, and the fronts ask another.

**Cost.** A node that misses two decisions at the start of an outage of the whole mailbox tier disconnects its members once, needlessly.

**Test.** `TestEntryNodeThatCannotReachTheMailboxTierReleasesItsMembers` in `internal/bench/failover`. In virtual time, texts are up to 0.8 s later for a shard replica, and 1.5 s for a front.
`entry.TestReplicaThatCannotReachTheMailboxTierReleasesItsMembers` checks the refusal's reason on real sockets, also under the race detector. It took 0.7 to 1.5 s on an idle machine and allows 2 s, as the simulation does.
