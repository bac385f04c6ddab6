# A post failed for a restriction that had ended

**Found by** a model that wrote none of the code, testing groups.

**Symptom.** A group was announcement-only for a while during a member's absence. The member's next post became `failed`.

**Cause.** `enforceRole` failed every unfinished text on reading the first change, before the client had read the second.

**Fix.** A text without an attempt waits until the changes from before its queueing, and from before the session, are read. It fails only if the restriction then holds.

**Cost.** Such a text fails one read later.

**Test.** `TestPostSurvivesARestrictionThatEndedWhileItsAuthorWasOffline` in `client`, which fails without the fix.
