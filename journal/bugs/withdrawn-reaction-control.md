# The page had no way to report a withdrawn reaction

**Found by** a model, as an independent tester.

**Symptom.** A sender reacted with a pistol, and withdrew that. The profile kept it, and no control led to it.

**Cause.** The only opener of the list was the row of current reactions.

**Fix.** A message's menu lists its replaced and withdrawn reactions, also after its deletion.

**Cost.** The menu opens after one call.

**Test.** `browsertest.TestEachShownContentIsReportedFromThePage`.
