# Searches missed phrases, or never ended

**Found by** a model that wrote none of the code, testing the pages.

**Symptom.** A search missed a phrase with a line break or two spaces. A refused search stayed at "Searching…" or "Loading…".

**Cause.** White space was compared exactly, and only a successful call replaced the placeholder.

**Fix.** Both searches compare with `textfold.FoldPhrase`. A refusal replaces the placeholder.

**Cost.** One more pass over each searched text.

**Test.** `browsertest.TestSearchIgnoresSpacingAndEndsWhenRefused`, `browsertest.TestPaneRowAndSearchAgree`.
