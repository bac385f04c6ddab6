# `operator publish` accepted the number of a removed shard

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** An operator removed mailbox shard 1, and later added three new nodes as shard 1. The new shard halted, as after a loss of every disk.

**Cause.** Mailbox control remembers each shard's first committed round by its number, so that it detects a wiped shard. The manual said never to reuse a number, but signing compared an edit only with the previous topology.

**Fix.** A signed topology lists the removed shards' numbers, so `publish` and the offline `sign` refuse them, for the entry too, in any copy of the operator's directory. Earlier releases recorded no removal. `publish` therefore adds the numbers that the mailbox control replica remembers. A shard that holds addresses again after a restore can still be listed again.

**Cost.** One optional field of the topology, which nodes ignore, and one gauge. Only `publish` through a mailbox control replica learns of a removal under an earlier release.

**Test.** `TestSigningRefusesARemovedShardNumber` in `internal/deploy/provision`, and `TestPublishRefusesARemovedShardNumber` on real processes. Both failed before the fix.
