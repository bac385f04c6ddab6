# Deleting a chat during a catch-up dropped edits

**Found by** a model, as an independent tester.

**Symptom.** A member deleted a chat while its backlog was unread, and accepted the backlog as a request. It showed a text that its author had deleted, and the first version of another.

**Cause.** The two actions had overtaken their targets. The deletion erased them, and their records were not read again.

**Fix.** A deletion keeps the actions without a target while the conversation has unread records.

**Cost.** Such an action stays hidden in the profile until its review, if its target never arrives.

**Tests.** `TestDeletionOfAChatKeepsTheActionsOnItsBacklog`.
