# A restore erased a removal or a departure, or forked a group for good

A model that wrote none of the code found this on real processes, restoring every server.

**Cause.** Nobody wrote a lost change again, because that took the erased key. The repair needed an admin to answer each member's version check. An answer could also arrive after the member's own later change, and revert it.

**Fix.** Every member retains the changes and departures that it applies, and repeats a lost one on its version's fork channel. A member who was away reads that channel before it writes. If two changes compete, the earlier prevails: the other branch adopts a snapshot, and its admins propose their changes again. A member whose membership ends after an interruption says so there, because the prevailing branch may still list it: the model found four such schedules. An answer counts only for the version that its check named.

| Option | Result |
| --- | --- |
| An admin writes the change again on its own channel | It needs the superseded key for the notice, and that admin online |
| Members who applied a lost change return to the servers' version | They would post to a removed member until an admin returns |
| Members switch to any signed change that claims to be earlier | A removed admin could take the group back after any outage |
| **Repeat on the fork channel, and merge through an admin of both branches** | Any one member who saw the change suffices |

If everyone who knows of a removal stays offline, nobody can enforce it. If the later branch has removed or demoted every admin who has the earlier change, both sides keep the warning.
In the first case the other members and the servers are exactly as if the removal had never been made. In the second, a member cannot tell the lost change from one that a removed admin signs later, since no server can confirm its round.
`TestLostRemovalHoldsWhileItsWitnessesAreOffline` and `TestForkWithoutACommonAdminMerges` are expected to fail.

**Cost.** Each member stores 30 days of changes, and writes the lost ones. Any two uncommitted rounds, instead of 30 s, start a watch of the fork channel, which is one more read in each session. A post or a change after an absence waits for that read and for the indexes. In Data saver, a running member can read a repetition up to 6 hours late. Earlier releases ignore repetitions, and rely on version checks.

**Test.** `TestRemovalSurvivesALoss`, `TestDepartureSurvivesALoss` and `TestForkedGroupMergesWithEveryChange` in `client`, which fail without the fix, and the model's mixes `groupRollbacks` and `groupLosses`.

**Later.** [Certified rounds](../group-resolution.md) replaced the claims and merges, and a fork without a common admin now ends: `TestForkWithoutACommonAdminResolves`.
A lost removal still holds only once a witness has been online, and no design can change that. Until then, the servers and every online member have exactly the state that they would have if the admin had never acted, so they must behave alike.
Holding all posts after each interruption until every admin has been online would let one absent admin stop the group. Members who posted or read in between now get a `removal_delayed` notice: `TestMembersAreToldOfADelayedRemoval`.
