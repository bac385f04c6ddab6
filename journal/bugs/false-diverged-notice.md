# A lost change caused `group_diverged` without a fork

**Found by** a model that wrote none of the code, testing groups.

**Symptom.** After an accepted loss, a member was told that its key differed from an admin's. Both had the same key. In a simulation of 120 schedules of absences, 43 showed it.

**Cause.** The admin had missed the lost change, and answered a version check before it had read the repetition. The check could also be written first.
After a real fork, the admin's refusal could be stored after its first post on the merged version, so the notice stayed.

**Fix.** A member writes its check after its repetitions. An admin reads a check after the earlier repetitions, and welcomes nobody again before it has read them.
Any post by that admin on the member's version since the check outweighs the refusal. The waits alone left 16 of the 43, because of [index gaps](post-stalls-after-loss.md).

**Cost.** After a loss, a check and its answer each take a few rounds longer.

**Test.** `TestLostChangeCausesNoDivergedNotice` and `TestLateRefusalAfterAMergeLeavesNoNotice` in `client`, which fail without the fix.
