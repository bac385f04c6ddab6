# A fork claim remained after the last member of its branch had left

**Found by** a model that wrote none of the code, testing the fixes of the client.

**Symptom.** The servers lost one admin's change, another admin made a rival change, and the first admin left. The remaining members had equal rosters and exchanged posts, but kept `group_diverged` and `may_be_stale`.

**Cause.** The leaver had written a claim for its successor. A claim names a version and no member, and only the adoption of a snapshot withdraws it. It therefore counts until the fork watch expires, after 30 days.

**Failed attempt.** `finishDeparture` wrote `forkClaimWithdrawn` for each lost succession. That cleared the reader's warning, but not the remaining admin's.
It also broke the case in which another admin stays on the leaver's branch: the rival's admin kept a warning that the merge otherwise ends. Both results occurred in 3 of 3 runs.
A leaver cannot know who else has applied its change, so the remaining members of a branch would need a new claim type that overrides a withdrawal.

**Fix.** A member ends the claim once every other member of its roster has posted or sent it a version check on its branch, unless its branch has removed someone since the fork.

**Cost.** One silent member keeps the warning for the 30 days, because that member may be on the other branch. A member whom only the other branch has added is not counted.

**Test.** `TestDepartureOfTheLastMemberOfABranchEndsTheNotice` in `client`, which fails without the fix, and `TestForkNoticeOutlastsThePostsOfOneBranch`. `TestBranchesMergeAfterTheAuthorOfTheLostChangeHasLeft` passes, and fails with the attempt.
