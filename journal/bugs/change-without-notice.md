# A change whose notice was lost let a refused post count as delivered

**Found by** the client's model, in `groupRollbacks/189` and `groupRollbacks/5200103`.

**Symptom.** A member posted after a group had become announcement-only. The post was `delivered`, and nobody showed it.

**Cause.** A member who has read a channel of posts without a notice assumes that there is no change. The servers lost the notice, and the admin wrote its change
in the first round after the outage, before an index had shown the loss. Applying the change then discarded the repeated notice.

**Fix.** A change waits for the indexes from before its session. In the foreground, a change that is not stored within 30 s of its notice follows a second notice.
Readers could instead always read the channel of changes, which would double a background member's probes.

**Cost.** One more write after an outage, or after an admin was offline between its notice and its change. A notice is repeated for its age only once, so that rare slots cannot postpone a change forever.
That left [a second outage](notice-in-second-outage.md).

**Test.** `TestChangeFollowsARepetitionOfItsLostNotice` and both seeds in `TestModelRegressions`, which fail without the fix.
