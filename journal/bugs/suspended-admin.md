# A suspended admin could queue changes, which reinstatement released

A model that wrote none of the code found this on real processes, testing leads from reading.

**Cause.** The check of an admin's actions omitted suspension.

**Fix.** They are refused, as a send is.

**Cost.** A suspended admin cannot create a link to its group either.

**Test.** `TestSuspendedAdminCannotQueueAChange` in `client`, which fails without the fix.
