# Two empty submissions crashed every mailbox control replica

**Found by** a model, as an independent tester, with random frames.

**Symptom.** A member sent Hello and two empty submissions in one write. All three control replicas panicked within 3 s.

**Cause.** The first frame closed the connection, and the entry dropped the second before it had checked its round. It asked for the decision after round 0 - 1, which wraps.
`WatchDecisions` added 1 again, did not wait, and indexed an empty list. The entry repeated the call on each replica.

**Fix.** The entry validates a submission before any other use. `WatchDecisions` waits for a round above its argument, without arithmetic, and checks the list. No cost.

**Tests.** `entry.TestEmptySubmissionsEndOnlyTheirConnection` and `mailbox.TestNoDecisionFollowsTheGreatestRound`.
