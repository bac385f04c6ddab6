# A reload silently lost texts that had left the box

Found by a model, as an independent tester.

- **Symptom:** Of five quick texts, two or three were gone after a reload.
- **Cause:** A text is only in memory for about 0.2 s, and the page asked before closing only after 0.4 s.
- **Fix:** The page asks whenever a text is unsaved. The browser stores their number, so the next load says how many may be missing.
- **Cost:** Such a text is reported, and not recovered: the browser's storage is neither encrypted nor erased with a chat.
- **Test:** `TestReloadReportsTheTextsThatWereNotSaved`
