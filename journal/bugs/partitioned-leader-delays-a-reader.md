# A partition between the entry's control leader and a shard can delay a reader (open)

**Found by** a model that reran an earlier tester's script on real processes, at a load average of 30 or more.

**Steps.** Start a cluster with two entry shards. Cut the links between the leader of the group `rounds` and the three replicas of shard 2. After 5 s, let eight members each send a text.

**Symptom.** All eight texts are `delivered`, but one was not shown within 45 s. It arrived once the partition had ended. The script failed in 3 of 5 runs of the present code, and in 3 of 4 of the fourth release.

**Status.** Not traced, and no Go test shows it.
