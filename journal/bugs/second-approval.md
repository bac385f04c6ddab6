# A requester whom two admins accepted lost the posts between the approvals

A model that wrote none of the code found this on real processes, testing groups.

**Cause.** The second admin welcomed the requester to a later version, and the requester adopted whichever snapshot it read first.

**Fix.** An addition ends that member's earlier requests at every admin. A requester adopts the earliest snapshot that has been written, and marks a gap if its welcome skips versions.

**Cost.** A requester waits for the admin who added it. If it asks again instead, it can still lack posts, which the gap marks.

**Test.** `TestSecondWelcomeCannotOvertakeTheFirst` in `client`, which fails without the fix.
