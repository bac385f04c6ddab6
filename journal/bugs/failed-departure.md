# A departure that failed discarded every unread post

A model that wrote none of the code found this on real processes, testing groups.

**Cause.** Posts were discarded from the call that leaves the group, although a promotion can still void the departure.

**Fix.** Posts are stored until the departure counts.

**Cost.** A departing member stores the posts that it reads meanwhile.

**Test.** `TestFailedDepartureKeepsUnreadPosts` in `client`, which fails without the fix.
