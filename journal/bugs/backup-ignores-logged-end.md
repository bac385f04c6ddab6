# A backup from during a membership ignores its logged end

**Found by** a model that wrote none of the code, testing the fixes of groups.

**Symptom.** A member left a group, and restored a backup from before that. If the group's mailboxes lack the departure, because it was unsent, has expired or was the last member's, the group is active again. After 33 days, a member whom that admin had removed read its new post.

**Cause.** `applyGroupSetting` returns for a membership that the backup already has, before it sets `IsEnded`.

**Fix.** It now sets `IsEnded`, and posts wait for the log and for the end. An admin whose changes may have expired closes the group without a departure, which would fail for the only admin of an outdated roster.
The end is logged again daily, until the member deletes the chat or joins again.

**Cost.** After an absence of over 30 days, a post waits until the log is read. Each listed former group adds about 50 bytes to the daily log entries.
The end of a deleted chat's membership is logged only once, because the profile must forget that group's ID, and so is recovered for 30 days.

**Test.** `TestBackupFromAMembershipRecoversItsLoggedEnd`, `TestBackupFromAMembershipSendsItsLoggedDeparture` and `TestRestoredAdminSendsNoPostAfterItsLoggedEnd` in `client` fail without the fix.
`TestBackupRecoversTheExpiredEndOfADeletedGroup` is an expected failure.

**Later.** With [registers](../account-registers.md), the end of every membership stays in the log, and names no group. `TestOldBackupSendsNoPostToAnEndedMembershipsRoster` replaces the expected failure.
