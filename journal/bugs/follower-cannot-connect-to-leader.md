# An entry follower that could not connect to its leader stopped every round

**Found by** a model that wrote none of the code, testing the core with one-way partitions.

**Symptom.** One follower's connections to its shard's leader were dropped, and the leader's own passed. Every round timed out, while every node was ready.

**Cause.** Heartbeats kept the follower ready, but without its acknowledgements the leader sent it no commands. A heartbeat carries no commit index beyond what the
follower has acknowledged, so it also seemed to have applied everything. It kept its members, and waited for each seal instead of leaving its lane to another replica.

**Fix.** Both checks now also ask the failure detector whether the leader is reachable. The follower refuses its lane after 0.5 s, and disconnects its members after 3 s.
The tester's same fault at followers of the other operators' groups stopped no delivery.

**Cost.** A follower that suspects its leader for 3 s without a break disconnects its members, even if the leader is only slow. `/status` still calls it ready, and lists the leader as unreachable.

**Test.** `TestDeliveryResumesDuringAFaultThatHeartbeatsPass` in `internal/bench/failover`.
