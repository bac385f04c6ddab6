# Edits without a target grew a reader's profile without a bound

Found by a model, as an independent tester.

- **Symptom:** 150 of them added 4.9 MB in 75 s, and the reader saw nothing.
- **Cause:** An action is stored for 32 days, whether or not its target arrives.
- **Fix:** Each author has a budget of 1 MiB of text for such actions, and the oldest are erased.
- **Cost:** None are erased during a backlog, which may hold their targets. So an author who keeps a reader behind can exceed the budget until the reader catches up.
- **Test:** `TestEditsWithoutATargetAreBounded`
