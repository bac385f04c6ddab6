# A rolled-back entry admitted suspended members while moderation was down

**Found by** the model that fixed [the same fault of an empty shard](empty-shard-admits-suspended.md).

**Symptom.** After the disks of a sole shard, or of every shard, were rolled back to before a suspension, that member could send until moderation returned.

**Cause.** A shard that held any list took it for the newest. Its own disks cannot tell a rollback from a restart.

**Fix.** The mailbox tier can: a round commits only after its shards have sealed it. A starting replica serves once moderation has answered, a serving replica has
given it a list, or no round after its log's last has committed. Until then it copies no plan, so a second restart finds the same evidence.
The first version asked only other shards. An existing test of the front showed that one restarted replica then waited needlessly.

| Rejected | Reason |
| --- | --- |
| Always wait for moderation | Tried. After a plain restart during an outage of moderation, the entry served nobody until the tests below timed out, after 2 minutes |
| Keep the list, or its version, at another operator | On paper: that operator would learn who is sanctioned, or when |

**Cost.** If every shard is rolled back while moderation is down, delivery waits for moderation. A shard with intact disks that only missed rounds, for example while it was stopped, has the same evidence as a rolled-back one. So it also waits for moderation, unless it reaches a replica that is serving. A replica that starts while it reaches neither moderation, the mailbox tier nor a serving replica is not ready.
`GetHeldSuspensionsResponse` has a new field. One case remains, in which no running server differs from one that never saw the suspension: no round that the mailbox tier holds committed after the disks were copied.
Its disks, and all that it can reach, are then those of a plain restart. Every rule therefore admits the member in both runs, or nobody in either.

**Test.** `TestRolledBackShardAdmitsNoSuspendedMember` and `TestRolledBackShardsDoNotConfirmEachOthersList` in `internal/role/entry`. `TestRollbackWithoutALaterCommitAdmitsNoSuspendedMember` shows the remaining case, as an expected failure.
