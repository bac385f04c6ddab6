# A moderator closed a case that had changed unseen

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** An escalated or reopened case was dismissed.

**Cause.** An action carried only IDs.

**Fix.** It carries the state that was shown, and is refused after a change.

**Cost.** Moderation's state machine version 3.

**Test.** `internal/role/moderation/state/expected_case_test.go`.
