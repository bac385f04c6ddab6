# The governor took a loss of throughput for a fixed delay

**Found by** a model that wrote none of the code, starving a cluster of CPU time. Commits resumed, and then fell from 16 to 4 in 10 s, on cores that other processes may have shared.

**Symptom.** A cluster that got its cores back recovered fully. In the queueing model, a lasting loss of three quarters or more of the throughput gave delays of 3 to 10 s instead of about 1.3 s, again and again, and aborted rounds.

**Cause.** There were two.

- After 16 slow rounds of half the earlier size, the governor accepted their delay as fixed. Rounds at a lower capacity look the same, so it raised its target repeatedly.
- A round below `minCapacity` removed the limit on bursts, even if only the governor had made it small. The whole demand then entered, timed out, and made the rounds small again.

**Fix.** The last 8 of those 16 rounds have a quarter of the size. If their delay falls, the base delay stays, and the next probes wait for 64 rounds. Probes do not enter the estimate of the capacity. A small round keeps the limit on bursts while the demand is large.

With 6,000 members, and hops 2 to 5 and the mailbox tier moved from eight cores to one, the last minute had 10 to 16 commits in 10 s before, and 14 to 18 after. That is one run each, on a shared machine.

**Cost.** While a real rise of the fixed delay is being detected, about 8 rounds are smaller. A network that cannot mix `minCapacity` onions in time stays slow. An overloaded entry has [another problem](entry-collapse.md).

**Test.** `TestGovernorSettlesAfterALossOfThroughput` in `internal/role/entry`. Before the fix, 11 of its 12 cases failed.
