# The console's pane, row and search disagreed

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** After one of a sender's two cases was dismissed, the pane showed it while the other's row was highlighted. Changing State ignored a typed query.

**Cause.** A row was highlighted by its sender, and a filter used the last submitted query.

**Fix.** Only the pane's own case is highlighted, and every filter uses the query in the field.

**Cost.** None.

**Test.** `browsertest.TestPaneRowAndSearchAgree`.
