# Groups

## Problem

A group has up to 1,000 members and several admins, no server knows it, and each member moves two records of about 490 bytes per round.
Every name that is shown must be reportable against its author.

## Agreement

Merging concurrent changes was rejected on paper: two concurrent removals each give the new key to the member that the other removes.
A mailbox is already a total order. So each version has its own channel, and the first valid change on it wins. The price is that
a returning member reads the versions one after another. For a change that the servers lose, see [resolving versions](group-resolution.md).

## Removal

| Option | Records for 500 members |
| --- | --- |
| A pairwise message to each (on paper) | 499 |
| HPKE for each, 80 bytes (on paper) | 82 |
| One ephemeral key and 16 bytes for each (up to 128 members) | 17. Measured 20 s until all had read a post under the new key; 34 rounds for 1,000 in the model |
| A key tree (on paper) | 1 or 2 at best, but blank nodes make it linear until members update, and it needs much more state |

The admin reads its own change back before it posts, which is about half of the 20 s. One code path for all members seemed worth that.

### Subgroups

In a flooded group of 1,000, that removal took 37 rounds, against a target of 10 s. Each ordinary departure also cost every member 34 reads.

| Option | Result |
| --- | --- |
| Boost the admin's slots | Not built. The entry would see the removal |
| Remove at once, and replace the key in a second change | Not built. If the admin goes offline between them, either the group is frozen, or a member who is shown as removed still reads |
| Symmetric subgroup keys, which all admins know | Not built. Every change of admins would replace or redistribute them |
| Subgroups by a hash of the member key | Not built. On paper, 39 approvals touch most subgroups |
| **Runs of up to 32 roster entries with a key pair** | 5 rounds for one member. Three flooders in different subgroups: 3.5 s, and the next post 0.5 s (`TestRemovalEndsAFloodOfAFullGroup`) |

The wrapped keys are part of the version, so snapshots, restores and version checks needed no change. That is also the cost: joining a full group takes 182 rounds instead of 142.
The admin who creates a subgroup could keep its secret, or wrap a wrong one. So its subgroups are replaced when it is removed, or in the change after its demotion, and that one change is as slow as before.

## Roster and names

An entry is 65 bytes, because the author key also receives secrets. A full roster is 133 records, so one snapshot is shared by all
members approved together. A single join at 1,000 members takes 141 rounds in the model. Sending differences from an earlier snapshot would
relieve the admin but not the joiner, and was not built.

The first idea for names was that the admin forwards each member's franking evidence. That is unsound: the sender binding is keyed by
the seed, which every recipient knows, so a forwarder can attribute a name to anyone. Names must come from their authors. Announcing
them at each join would cost every member 1,000 reads, or 500 s, so large groups announce a name [with the author's next post](paired-names.md).

## What went wrong

- At first, fragments were assembled across all of a group's channels. A member being removed could copy fragments of that change to the previous
  channel. A lagging reader then completed the change there, rejected it, and stayed on the old key. Changes are now channel-bound.
- A post queued offline was sent, and reported as delivered, after the group had become announcement-only. It now fails.
- The first two runs of the 1,000-member benchmark had a p99 of 19 s and 9 s. In the second, which was traced, that was the first post alone, and
  the other 19 took at most 4.8 s. All members had connected at once, and their bursts of 16,000 onions per round overloaded a busy machine
  that was using library X25519. The benchmark now connects 25 members per second, and its p99 is 2.5 s.
