# After an expired change, a member lacked posts and showed a removed member's

**Found by** a model that wrote none of the code, testing groups.

**Symptom.** A member returned, or restored a backup, over 30 days after a removal that it had not read. It showed the removed member's later post. It got the group's recent posts only once an admin and their authors had been online.

**Cause.** The change had expired, so the superseded version looked current.

**Fix.** Admins write the newest 32 changes again every 15 days, as repetitions on the fork channels. A member who was away for over 30 days reads those before any post, derives each key, and reads every retained post with nobody else online.

| Option | Result |
| --- | --- |
| Withhold posts until an admin confirms the version | Not built: with the admins offline or on an earlier release, delivered posts would expire unread |
| Withdraw the posts after the admin's answer | Not built: it destroys evidence, after the member has seen them |
| **Admins renew the changes** | The member needs no answer |

**Limit.** A change stays readable while an upgraded admin who applied it is online at least every 15 days. If none has renewed it, no record of it exists, and the member depends on a version check as before: `TestExpiredRemovalHoldsWhileNoAdminRenewsIt` is expected to fail.
The bound of 32 changes was [removed later](over-32-expired-changes.md).

**Cost.** Up to 16 admins each write up to 32 changes in 15 days, and keep them. A former member can see those writes. The returning member probes 30 more mailboxes for each version, and reads the fork channel for 30 days. Earlier releases ignore the repetitions.

**Test.** `client/group_expiry_test.go`. Both tests fail without the fix.

**Later.** After over 30 days away, a member's texts wait for an admin's confirmation, so the removed member gets none: `TestReturningMemberSendsNoPostToARemovedMember`.
The member can still show a post of a removed member who overrides that wait. It has the same records as in a quiet group without a removal, and withholding every post there would lose honest ones at their expiry.
`TestExpiredRemovalHoldsWhileNoAdminRenewsIt` remains an expected failure, and the member gets a `removal_delayed` notice once it learns of the removal.

**Later still.** Members renew changes too (`TestAnyMemberRenewsARemoval`): all of a group of up to 16, and otherwise the first 16 beside the admins. All 1,000 would each write every change, and store all of them permanently.

What remains is impossible. In execution 1, the admin removes Dan, no reader of that is online again, and on day 33 Dan posts. In execution 2 the admin does nothing, and Dan posts.
The change has expired, so on day 33 every mailbox and every online member has the same state in both. A reader must show the post in 2, or lose it at its expiry, and so shows it in 1.
The chat is marked `may_be_stale` meanwhile, and the reader's own texts wait.
