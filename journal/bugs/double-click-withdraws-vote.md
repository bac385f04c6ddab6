# A double click voted, and withdrew the vote

**Found by** a model, as an independent tester.

**Symptom.** With 200 to 350 ms between its clicks, a double click on a poll's option left no vote.

**Cause.** A button ignored a click only while its action was unfinished, and `guardClick` dropped a second click only if it hit another control.

**Fix.** `guardClick` drops the later clicks of a double click on every button of both pages, except the pager's. A member who wants to undo a vote must pause for the system's double-click time.

**Test.** `browsertest.TestDoubleClickVotesOnce`.
