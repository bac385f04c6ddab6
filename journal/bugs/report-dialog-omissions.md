# The report's dialog hid the reason, and omitted an edited caption's photo

**Found by** a model, as an independent tester.

**Symptom.** With six messages selected, Send was visible and the reason was not, so threats were filed as "Something else". A report of an edited caption had no photo, and the chat marked the photo as reported.

**Cause.** The reason followed the previews, above a button that stays on the screen. An edit's report holds only its text.

**Fix.** The reason comes first. The page reports the version with the file together with any edit, and marks a file as reported only by that version. `hush report --version` says that an edit has no file.

**Cost.** None.

**Test.** `browsertest.TestEachShownContentIsReportedFromThePage`.
