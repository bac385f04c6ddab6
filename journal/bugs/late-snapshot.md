# A new member whose snapshot was over a day late discarded the posts in between

A model that wrote none of the code found this on real processes, testing groups.

**Cause.** The snapshot's delay counted against every author.

**Fix.** It counts only against the admin who wrote the snapshot, whose texts now wait until that is stored.

**Cost.** That wait. An admin can shorten the time in which a new member can report other authors' posts.

**Test.** `TestLateSnapshotLosesNoPost` in `client`, which fails without the fix.
