# A requester stayed `pending` for good if the servers lost its welcome

A model that wrote none of the code found this on real processes, wiping mailbox control.

**Cause.** Welcomes and snapshots were not retained. The requester's repeated request was a duplicate.

**Fix.** The admin retains both for 32 days, and writes them again.

**Cost.** A retained snapshot holds a superseded group key. A stolen profile could already recover those of 30 days through its profile log.

**Test.** `TestLostWelcomeIsWrittenAgain` in `client`, which fails without the fix.
