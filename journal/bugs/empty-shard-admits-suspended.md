# An empty entry shard admitted suspended members

**Found by** a model that wrote none of the code, testing the operator's procedures.

**Symptom.** A shard that was added, or bootstrapped again, while moderation was down served suspended members.

**Cause.** Having no suspension list counted as having an empty one. A dedicated front copied that from its shard.

**Fix.** A shard or front without a list admits nobody, and the shard's status names the cause. A starting shard also adopts any newer list of another shard.
Moderation gives every network a first list, so that "none" is distinct from "empty".

**Cost.** If every shard is wiped while moderation is down, delivery waits for moderation. For a shard that is rolled back, see [the later fix](rolled-back-shard-admits-suspended.md).

**Test.** `entry.TestEmptyShardAdmitsNoSuspendedMember`.
