# Accepting a member's earlier request expelled that member

A model that wrote none of the code found this on real processes, testing groups.

**Cause.** Deleting a pending chat erases its author key. An admin took any other proven key as newer, and replaced the key in use with the erased one.

**Fix.** A request that precedes its member's addition is refused.

**Cost.** If the erased key is approved first, the requester is told, and must ask again.

**Test.** `TestEarlierRequestCannotExpelItsMember` in `client`, which fails without the fix.
