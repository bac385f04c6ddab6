# Drafts were lost

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** A restart of the program lost every draft. One tab's send erased another's draft, and a sent draft stayed in the other tab.

**Cause.** Drafts were only in the program's memory, and each tab overwrote them blindly.

**Fix.** Drafts are in the encrypted profile, and tabs share them. A save names the text that it replaces, and a conflict keeps both texts. Backups omit drafts, which could otherwise return after they were sent. A tab warns before it closes if a save is 750 ms overdue; a tester found that the first version warned only after the 6 s that show a disconnection (`TestClosingWarnsOfAnUnsavedDraft`).

**Cost.** A new table in the profile, and up to four writes a second while the member types. A crash can lose the last 250 ms of typing.

**Test.** `browsertest.TestDraftSurvivesARestart`, `browsertest.TestTabsShareADraft`, `client.TestDraftLifecycle`.
