# A backup from during a membership ignores its logged end (open)

**Found by** a model that wrote none of the code, testing the fixes of groups.

**Symptom.** A member left a group, and restored a backup from before that. If the group's mailboxes lack the departure, because it was unsent, has expired or was the last member's, the group is active again. After 33 days, a member whom that admin had removed read its new post.

**Cause.** `applyGroupSetting` returns for a membership that the backup already has, before it sets `IsEnded`.

**Fix.** None was tried: it was found too late to test one. Setting `IsEnded` there is the next step.

**Test.** `client.TestBackupFromAMembershipRecoversItsLoggedEnd` is an expected failure.
