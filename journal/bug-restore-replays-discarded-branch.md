# A restored admin replays a discarded branch (open)

**Found by** a model that wrote none of the code, testing the fixes of groups.

**Symptom.** The servers lost an admin's change, and another admin made a rival change. The first admin then restored a backup from before both. It had the discarded branch's roster, and exchanged no posts with a member of the prevailing one. In the simulation it has `group_diverged`.

**Cause.** By reading: the replay finds the rival on the channel of changes, ahead of the lost change's repetition, and no other admin has the prevailing version.

**Fix.** None was tried: it was found too late to test one.

**Test.** `client.TestRestoredAdminReplaysThePrevailingBranch` is an expected failure.
