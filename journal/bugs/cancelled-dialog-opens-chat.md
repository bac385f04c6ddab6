# A cancelled dialog opened its chat later

**Found by** a model that wrote none of the code, testing the fixes of the pages.

**Symptom.** A member cancelled a slow request and typed to another contact. The page switched to the new chat in the middle of a word, and that contact got the rest.

**Cause.** The fix for [closed dialogs](closed-dialog.md) gave every caller the late result, and three of them move the focus.

**Fix.** Those callers set `takesFocus`, and the member gets a toast instead.

**Cost.** None.

**Test.** `browsertest.TestCancelledDialogOpensNoChat`.
