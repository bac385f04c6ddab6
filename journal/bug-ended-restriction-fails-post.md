# A post fails for a restriction that has ended (open)

**Found by** a model that wrote none of the code, testing the fixes of groups.

**Symptom.** Announcement-only mode went on and off while a member was offline. The member's next post was `failed`.

**Cause.** `enforceRole` fails the queued texts at an intermediate version of the catch-up.

**Fix.** Not yet attempted.

**Cost.** None.

**Test.** `client.TestPostSurvivesARestrictionThatEndedWhileItsAuthorWasOffline` is an expected failure.
