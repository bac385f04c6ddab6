# A draining shard announced no loss of chunks

**Found by** two models, as independent testers.

**Symptom.** A shard lost its chunks after its addresses had moved. It then counted as drained, and no sender uploaded again.

**Cause.** Losses reached control only with a staged round, and a shard without addresses stages none. After a loss of every disk, the markers were gone too.

**Fix.** The store compares itself with [its record at control](../chunk-holdings.md). The update that says it is empty also announces the loss.

**Test.** `chunkstore.TestDrainingShardAnnouncesItsLoss`.
