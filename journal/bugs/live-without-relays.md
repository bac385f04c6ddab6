# `IsLive` stayed true while no relay ran

**Found by** a model that wrote none of the code, testing partial faults.

**Symptom.** With all three relays of five fronts killed, five of six members reported `is_live` for the whole 70 s. Their texts arrived through the mix, after 3.5 s instead of 1 s.

**Cause.** The tracker judged live reads by the answers alone. Those still arrived, but without the round keys, which only relays distribute, no row opens. Each read therefore waited three rounds for its row.

**Fix.** Live reads also count as failed when the outcomes fall three rounds behind the signed indexes. The mix then reads at once. Every session gets every outcome, so this depends on no conversation.

**Cost.** None.

**Test.** `TestLiveReadsDoNotWorkWithoutOutcomes` in `internal/client/liverows`. `TestEachLiveFaultLosesNoMessage` expected `IsLive` while keys were withheld, and now expects the opposite.
