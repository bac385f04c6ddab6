# Two groups with one name look the same

**Found by** a model, as an independent tester.

**Symptom.** A member is in "Strike committee" and in "Chess". The admin of the second renames it to "Strike committee", and posts. **Forward** lists two identical rows, with the imitation first. `hush send` refuses the name.

**Cause.** `renderContactId` and `recordOverviewNames` compare only the names of contacts.

**Fix.** None: the bug is open.

**Test.** `browsertest.TestForwardDialogDistinguishesGroupsWithOneName`, an expected failure.
