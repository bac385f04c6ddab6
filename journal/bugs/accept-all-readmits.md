# `accept-all` added a removed member, if the admin had joined after the removal

A model that wrote none of the code found this on real processes, testing everyday use.

**Cause.** Only clients that had read a removal knew of it.

**Fix.** Each snapshot lists 8-byte hashes of the removed members that its author knows of, from changes and from its own snapshot. An addition deletes the hash.

**Cost.** 8 bytes for each removed member in a snapshot, up to the size of an envelope. A new member can test whether a key that it knows was removed. An earlier release passes no hashes on.

**Test.** `TestLaterAdminKnowsOfARemoval` in `client`, which fails without the fix.
