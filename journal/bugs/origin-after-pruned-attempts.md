# A lost post with many unanswered attempts had two positions

**Found by** `TestModel`, in seed 10 of the mix `rollbacks`, once it compared the members' orders.

**Symptom.** An author's replies were lost for several rounds, and the servers were then restored. Those who had read the post showed it before another, and its author after it.

**Cause.** The outbox keeps only the newest of a fragment's indexed attempts. The author therefore stated an origin that followed the attempt which the others had read, and a reader moves a post only to an earlier round.

**Fix.** A fragment remembers the oldest attempt that it has pruned, in an optional field. The origin is that round, or the first lost one if that is later.

**Test.** `client.TestLostPostWithManyUnansweredAttemptsKeepsItsPosition`.
