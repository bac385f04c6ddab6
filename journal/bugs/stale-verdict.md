# Verify showed an earlier file's verdict

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** After a genuine file was verified, a forged one was chosen, and the page still said "Verdict: Verified".

**Cause.** The verdict was a variable of the view.

**Fix.** A verdict belongs to its file, and shows only while that file is the chosen one. Choosing the same path again also clears it.

**Cost.** None.

**Test.** `browsertest.TestVerdictBelongsToTheChosenFile`.
