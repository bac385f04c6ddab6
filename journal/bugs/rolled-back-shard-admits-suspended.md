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
`GetHeldSuspensionsResponse` has a new field.

**The case that remained.** If no round had committed after the disks were copied, nothing that the entry could reach differed from a plain restart. This entry first called that impossible to fix.
It is only impossible while no third operator knows the list's version, and the reason against that was wrong: the version can be encrypted for the entry, and its time can be hidden.

Moderation now stores such a *checkpoint* on the control replicas of hops 2 to 5 and of the mailbox tier, before it answers a moderator. It does so for a dismissal too, and at random times. A starting replica
that reaches neither moderation nor a serving replica reads a majority of each of those operators' replicas. No round commits without those, so that costs no delivery.

| Rejected, on paper | Reason |
| --- | --- |
| A flag with which an operator who restores disks makes the shard wait | It is not a default, and a restored virtual machine has no such operator |
| Only the mailbox tier as a witness | It misses a sanction from while that tier is down |
| A checkpoint on a fixed tick only | A sanction is unprotected until the next tick, or each action waits for it |
| Signed checkpoints by gossip | Every node would rewrite its store for each, or learn the time of each sanction |
| Enforce a sanction only once a witness has it | A partition from the witnesses would then stop suspensions, which is likelier than a rollback |

**The last case.** If moderation reaches none of the five operators from the sanction until it stops, no running server can know of the sanction, so nothing can enforce it. The fault was that the moderator
had been told that it holds. The call now fails with "recorded but not confirmed", and the console warns until a witness has a checkpoint. So every confirmed sanction survives a rollback of the entry.

**Test.** `TestRolledBackShardAdmitsNoSuspendedMember` and `TestRolledBackShardsDoNotConfirmEachOthersList` in `internal/role/entry`.
`TestRollbackWithoutALaterCommitAdmitsNoSuspendedMember`, `TestSanctionWithoutAWitnessIsNotConfirmed` and `TestEntryThatHasEverySanctionRestartsWithoutModeration` in `internal/role/moderation`.
