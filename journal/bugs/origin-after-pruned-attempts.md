# A lost post with many unanswered attempts had two positions

**Found by** `TestModel`, in seed 10 of the mix `rollbacks`, once it compared the members' orders.

**Symptom.** An author's replies were lost for several rounds, and the servers were then restored. Those who had read the post showed it before another, and its author after it.

**Cause.** The outbox keeps only the newest of a fragment's indexed attempts. The author therefore stated an origin that followed the attempt which the others had read, and a reader moves a post only to an earlier round.

**Fix.** A fragment keeps up to 16 ranges that cover its pruned attempts, in an optional field. The origin is the first lost round in one of them. Beyond 16, the two closest ranges are joined, so the longest pauses stay uncovered.

**What failed.** The first fix kept only the oldest pruned round, and took the first lost round if that was later. A model that read it found that a loss which begins in a pause between attempts then dates the post into that pause, with an earlier position and timer.
Keeping the newest pruned round too would not help if attempts on both sides of the pause are pruned.

**Tests.** `client.TestLostPostWithManyUnansweredAttemptsKeepsItsPosition`, `client.TestLostPostIsNotDatedIntoAPauseBetweenItsAttempts`.
