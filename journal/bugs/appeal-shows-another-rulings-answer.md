# An appeal lost its answer, or was shown with another ruling

Found by a model, as an independent tester.

**How it showed.** A member who asked after the end of an upheld suspension got no answer. After a second suspension, the member got the answer about the first. The lists of suspensions and appeals showed a junior's ruling of a day beside a suspension without an end.

**Cause.** `GetAppealStatus` went by the appeal's outcome, and `describeSuspended` took the last ruling, although an action on a case never shortens a suspension.

**Fix.** An answer stays until the audit log has a later suspension. The lists show the ruling that has set the end. Only queries have changed, so it costs nothing.

**Tests.** `TestAnswerLastsUntilTheNextSuspension` and `TestListShowsTheRulingThatSetsTheEnd` in `internal/role/moderation/state`.
