# A member who had missed over 32 changes lacked posts

**Found by** the model that [added the renewal of changes](expired-group-change.md), by reading. A simulation confirmed it.

**Symptom.** A member returned after 34 days and 71 changes. It lacked a retained post and showed a removed member's, although an admin had been online every 17 days.

**Cause.** Admins renewed only the newest 32 changes. Each key is derived from the previous one, so a member who lacks one change can use none of the later ones.

**Fix.** Admins renew every change that they have. At most 32 renewals are in the outbox at a time, so a welcome or the repetition of a lost removal waits no longer than before.

| Option | Result |
| --- | --- |
| Drop a change once every member was seen on a later version | Not built: a restored backup needs older changes, and one silent member keeps all of them anyway |
| Write a snapshot for each absent member | Not built: admins erase earlier keys, so up to 15 days of retained posts would stay unreadable |
| **Renew every change** | The member needs nobody else online |

**Cost.** An admin's writes and stored changes grow with the group's age: one copy of each change in 15 days, in slots that would carry cover. A one-shot command waits for the due copies, up to its timeout.
A returning member makes about 90 probes for each version. On real processes, 41 changes took 27 s. In one run with 71, each change after the 65th took 18 s, and no post had arrived after 210 s. A former member can see for longer when an admin was online, and an old copy of a current member's profile can follow any number of changes.

Two attempts at fewer probes were undone. Starting each version's fork probes at the previous renewal still took 13.5 s for a change, in the simulation. Starting its change probes there too took under 5 s, but `TestReturningMemberAppliesExpiredChangesAlone` then failed. `TestReturningMemberReadsManyExpiredChangesWithoutDelay` is an expected failure.

**Test.** `client.TestReturningMemberAppliesAnyNumberOfExpiredChanges`, which fails without the fix.
