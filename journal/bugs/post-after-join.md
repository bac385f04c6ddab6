# A post after a join was delivered, and the new member never saw it

A model that wrote none of the code found this on real processes, testing groups.

**Cause.** An author may write under a key that was replaced up to 72 s before, which a new member cannot derive.

**Fix.** A client reads the group's changes after connecting, before it posts. If an addition still precedes a stored text, it writes the same envelope under the current key before it marks the text delivered.

**Cost.** One probe before the first post. The new member's copy has another round and tag.

**Test.** `TestNewMemberShowsAPostUnderThePreviousKey` in `client`, which fails without the fix.
