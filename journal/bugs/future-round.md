# One fast mailbox clock confirmed a future round

**Found by** a model that wrote none of the code, testing the core.

**Symptom.** The network stopped long after the clocks were corrected.

**Cause.** Any one replica could confirm the entry's clock.

**Fix.** Replicas also report the mailbox tier's agreed time, and any one of those confirms.

The first fix required a majority of the wall clocks. Another model, testing the core, then stopped the network with minority faults: after any gap, no round opened while the leader reached only one replica with a right clock. That rule now applies only to replicas that report no agreed time.

**Cost.** One more field in gossip.

**Test.** `TestOneFastMailboxClockConfirmsNoFutureRound` and `TestRoundsResumeAfterAGapDespiteMinorityFaults` in `internal/node/server`.
