# A restart of a dedicated front could lift a suspension

**Found by** `TestSessionGetsHeartbeatsWithoutRoundsUntilItIsSuspended`, which failed once on a loaded machine.

**Symptom.** A dedicated front refused a suspended member. Moderation stopped, the front restarted, and it served that member's live reads again.

**Cause.** A dedicated front holds the list in memory, and loads a shard's copy when it starts. Both follow moderation independently, so the front could enforce a list that no shard had stored.

**Fix.** The front offers each new list to its shard before it enforces it. The shard verifies the list, and commits it if it supersedes its own.
Enforcing only what the shard holds was rejected: a front that cannot reach its shard would then serve suspended members.

**Regression.** The offer ran in the stream's handler, so a front whose shard was unreachable waited 4 s for each list in turn: 32 s for eight suspensions.
The offers now run beside the stream, and the changes that the shard lacks share one deadline of 1 s. The same eight take 1.1 s (`front.TestDedicatedFrontWaitsOnceForItsUnreachableShard`).

**Cost.** One call for each dedicated front and changed page. A front whose shard is unreachable holds the only copy until that shard reaches moderation.

**Test.** The same test's case "dedicated front before the shard", in which moderation answers only the front.
