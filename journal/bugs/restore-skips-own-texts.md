# A restore skipped some of the member’s own texts

Found by a model that wrote none of the code, testing upgrades under load.

- **Symptom:** 5 of 30 own texts never returned, although the contact held them.
- **Cause:** If resent texts filled an answer, its history had no text, and the next page still started one sequence number later.
- **Fix:** A page always takes the texts of its first sequence number.
- **Cost:** An answer can be two texts longer.
- **Test:** `TestRestoreRecoversEveryPageOfTheHistory`
