# A restored admin replays a discarded branch

**Found by** a model that wrote none of the code, testing the fixes of groups.

**Symptom.** The servers lost an admin's change, and another admin made a rival change. The first admin then restored a backup from before both. It had the discarded branch's roster, and exchanged no posts with a member of the prevailing one. In the simulation it has `group_diverged`.

**Cause.** The replay finds the rival on the channel of changes, ahead of the lost change's repetition, and no other admin has the prevailing version.

**Fix.** The profile log names the successor of each version whose change was lost, and a replay ignores any other change to that version.
That alone removed a readmitted member, whose statement precedes the repetition. So the replay judges such statements, and version checks, after the repetitions.

Preferring any repetition with the admin's own signature was rejected: a removed member could repeat a proposal that had lost to its removal.

**Cost.** The log has a new kind of setting, which earlier releases ignore, and one more entry after an interruption that covers a change. A profile that was lost before it learned of the loss has logged and repeated nothing, so its restore follows the rival.

**Test.** `client.TestRestoredAdminReplaysThePrevailingBranch`, whose three variants fail without the fix.
