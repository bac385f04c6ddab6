# After a rollback, a leaving author's post is missing without a mark (open)

**Found by** a new seed of [the model checker](model-checker.md), `groupRollbacks/7002099`, and shown only in the simulation.

**Symptom.** Two members leave an announcement-only group, and its second admin posts. The first admin goes offline, the servers lose all of that, and the author leaves. The post stays `delivered`. The first admin never sees it, and has no gap.

**Cause and fix.** Not diagnosed, and not tried, for lack of time. It occurs in 8 of 25 runs with new keys.

**Cost.** None.

**Test.** `client.TestLostPostOfALeavingAuthorIsShownOrMarked` is an expected failure.
