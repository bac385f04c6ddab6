# A restored admin never welcomed a member whom its lost copy had added

A model that wrote none of the code found this on real processes, testing clients.

**Cause.** An admin welcomed only for a change that it had proposed in the same profile, and the logged answer ended the request.

**Fix.** An admin keeps each request's welcome route until a change adds that key. If another copy of its profile made the change, it sends the welcome.

**Cost.** A restored admin repeats the welcomes of the requests in its backup. A request that arrived after the backup has no route, and its member must ask again.

**Test.** `TestRestoredAdminWelcomesTheMemberThatItHadAdded` in `client`, which fails without the fix.
