# An overloaded entry admits nothing (open)

**Found by** models that measured the network past its peak. A model that fixed server bugs reproduced it.

**Symptom.** With 8,000 members, the three entry nodes were confined to one core, which three busy loops shared for the first 50 s. In the 4 minutes that followed, rounds kept committing, but no member got a receipt, and the slot allowance stayed at its maximum. With 800 members, a whole cluster on two cores recovered from 50 s of starvation: commits in 10 s, and the full rate in 50 s.

**Cause.** There are at least three.

- A submission that is read over a round late counts as no demand, and the empty rounds finish quickly. So the governor limits nobody.
- The sockets' backlog grows, and each stale submission gets its own refusal. In a profile, the pollers had 20% of a replica's CPU time, and the writes of indexes and offers 43%.
- While the shard is starved, the governor's limits can stay unchanged for 40 to 80 s, apparently for lack of samples.

**Failed attempts.** Each row adds to the one above, had one run on real processes, and was reverted. In the last two, the busy loops ran for 30 s.

| Change | Result |
| --- | --- |
| Count late submissions as demand, and add their mean lateness to the round's delay if most are late | The allowance fell to a fifth of a slot per round. No receipt within 90 s of the end of the busy loops |
| Close a connection whose submission is read `round_timeout` late, to discard its backlog | Worse: during the reconnections almost no round opened, and the replicas lost all of their members, repeatedly |
| Let at most 32 accepted connections wait for a core | Rounds opened again, but only 41 onions were admitted in 100 s |

Still to try: writing no indexes or offers while the reads are behind, refusing a backlog in one write, and reducing the limits when samples are missing.

**Test.** `TestReadBacklogThrottlesMembers` in `internal/role/entry` shows the first cause in virtual time, and is expected to fail. It passed with the first change, so passing it does not show that the collapse is fixed.
