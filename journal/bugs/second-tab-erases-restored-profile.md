# A second tab can erase the profile after a cancelled move

**Found by** a model, as an independent tester, in Chromium with `hush ui`.

**Steps.** Open two tabs. In the first, press **Move to another device**, and then **Cancel the move**. In the second, press **Erase the copy here**, and confirm.

**Symptom.** The second tab stays on "Finish the move". Its button erases the running profile, whose `moved.backup` the restore has deleted.

**Cause.** `followEvents` in `events.js` ends at the move, so the tab never loads the session again. `eraseProfile` does not take the phase that the page has shown.

**Fix.** The second tab no longer erases a profile that was restored since.

**Tests.** `browsertest.TestSecondTabCannotEraseTheProfileAfterACancelledMove`.
