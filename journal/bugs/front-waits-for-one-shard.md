# A starting front refused members while one entry shard was down

**Found by** a model that wrote none of the code, [reading it](../review-rosters-and-fronts.md).

**Symptom.** The dedicated front refused every live session until that shard returned, so the members of healthy shards read through the mix.

**Cause.** It needs a suspension list, and asked only the shard that its name is assigned to.

**Fix.** It asks the shards in turn.

**Cost.** None.

**Test.** `front.TestDedicatedFrontStartsWhileItsShardIsDown`.
