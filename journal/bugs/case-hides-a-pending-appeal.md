# A case does not show its sender's pending appeal (open)

Found by a model, as an independent tester.

**How it shows.** A moderator reinstates a member from a case. That decides the member's pending appeal and erases its text, which nobody has read. Separately, nothing tells a member that an appeal has an answer, until the member asks.

**Cause.** A case's detail has no field for the appeal, and a client fetches the answer only on request.

**Possible fix.** Add the field, and show it beside the action. It was not tried.

**Test.** `TestCaseShowsItsSendersPendingAppeal` in `internal/role/moderation/state` is an expected failure. The missing notice has none.
