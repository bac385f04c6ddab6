# A restored admin never welcomed a member whom its lost copy had added

A model that wrote none of the code found this on real processes, testing clients.

**Cause.** An admin welcomed only for a change that it had proposed in the same profile, and the logged answer ended the request.

**Fix.** An admin keeps each request's welcome route until a change adds that key. If another copy of its profile made the change, it sends the welcome.
For a request that followed the backup, it takes the route from the link's mailbox, even if the log shows an answer or a revocation. The request and the change are read in either order.
Those members get the current version, because a snapshot for each addition of 30 days could be tens of thousands of records. They then [ask for the posts](snapshot-skips-posts.md) that they lack.

**Cost.** A restored admin repeats the welcomes of the members whom its lost copy added. It reads a group's paused link for them, and reads its unanswered requests again when the pause ends. At first those welcomes waited for the confirmation, while the admin listed a member who was `pending`.

**Test.** `TestPausedLinkWelcomesAnAddedMemberAndHoldsOtherRequests`, `TestRestoredAdminWelcomesTheMemberThatItHadAdded` and `TestRestoredAdminWelcomesForARequestAfterItsBackup` in `client`, which fail without the fix.
