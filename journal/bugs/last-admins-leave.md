# A group listed a departed member as its only admin

**Found by** new seeds of [the model checker](../model-checker.md), `groupRollbacks/6100162` and `6100332`, and shown only in the simulation.

**Symptom.** One of two admins leaves, and the servers lose that. The other, who had not read it, leaves too. The remaining members can post, but list the second as their admin, and nobody can change the group.

**Cause.** Each admin saw another on its own branch, and erased its key. Readers ignore the departure of the last admin.

**Fix.** None, by argument. The second admin cannot wait for the lost change, because its witnesses may be offline for any time. Afterwards no key exists that may sign a change, so the members must create a new group.

A second attempt went through these designs, and built none:

| Design | Why not |
| --- | --- |
| The leaver signs a contingent change that promotes a member | A change binds only a version number, and needs the roster and the subgroups of a version that the leaver has never seen |
| Readers promote a member when they read the last admin's departure | They read departures at different times, and so choose different members. Earlier releases would not follow. Either splits a group whose posts still reach everyone |
| The leaver keeps its author key, and a member welcomes it back | Nobody with authority can sign that, so any member could return a leaver to a group with a forged roster |

No fix is compatible with released members. Both leavers may stay offline permanently, so only the remaining members can act. None of them is an admin on either branch, and a released reader refuses any change by a non-admin.

**Cost.** None, as nothing changed.

**Test.** `client.TestGroupKeepsAnAdminWhenBothLeaveAroundALoss` is an expected failure.

**Later.** The roster now drops both admins, and members get a `group_without_admin` notice: `TestMemberIsToldThatTheLastAdminsHaveLeft`.
[Certified rounds](../group-resolution.md) do not give the group an admin. Each departure is valid, and both leavers may stay offline. Promoting a member automatically would give the role to someone whom no admin chose.

**Fixed.** The entry now refuses earlier releases, so a new rule is possible. Readers promote nobody by themselves: the first remaining member writes an ordinary change that carries the signed departures,
so every member applies the same change in the same order. Letting any member claim the role was rejected, because a dishonest client would win that race.

The model's test had passed only by timing: the second admin read the retransmission before it left. `TestFirstMemberSucceedsTheLastAdmins` completes each departure alone, for four kinds of loss and either branch,
and replaces the test of the notice. `TestMemberCannotSucceedWithAReplayedDeparture` covers a departure from an earlier membership.
The group still has no admin while its first member stays offline.
