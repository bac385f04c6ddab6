# The benchmark's checker excused a message that a rollback had lost

**Found by** a model that wrote none of the code, reading the tests.

**Symptom.** After a restore of every server, any notice excused any unread message, so a client that wrote nothing again would have passed.

**Cause.** The checker predates the rewriting of lost messages.

**Fix.** A notice excuses such a loss only if the author has since deleted the chat, blocked the recipient, left the group or restored its profile.

**Cost.** None.

**Test.** `check.TestPlantedBugsInMembersViewsAreCaught`, case "a rollback is only announced".
