# One link that dropped large packets stopped every round

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** One node's packets of over 1,500 bytes were dropped. Nothing was delivered in 45 s, while every node was ready.

**Cause.** Health probes are small, so no caller suspected the node, and every round used it again.

**Fix.** An attempt that has run for 2 s sends a probe with 9,000 bytes in an unknown field, which earlier releases ignore. On such a path that blocks the connection, and the
ordinary probes then fail. They are padded too until one is answered, so a new connection does not clear the suspicion.
On real processes, with the fault at each of ten nodes or links, the first texts took up to 8.5 s, and later ones no longer than a verdict's usual 3.5 s.

| Rejected, on paper | Reason |
| --- | --- |
| Pad every probe | Up to 90 kB a second for each watched node |
| Limit the segment size of every connection | Any limit is too high for some path, and costs all others throughput |

**Cost.** Up to 4.5 kB a second to each node that keeps a call waiting. The first round loses several seconds. Each caller detected the fault for itself, until [the node did](../failover-cost.md#detecting-one-failure-once).
The probe's answer was small, so a path that drops only large responses needed [another fix](large-responses-dropped.md).

**Test.** `TestDeliveryResumesDuringAFaultThatHeartbeatsPass` in `internal/bench/failover`.
