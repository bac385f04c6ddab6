# A restored profile's text preceded one that a fast clock had dated

Found by `TestModel`, with seed 9046 of the mix `clockRestores`.

- **Symptom:** A member wrote under a fast clock, connected, and lost the profile within a round or two. Readers showed the restored profile's texts before that text.
- **Cause:** The correction of the time wrote the sequence lead as a register, but the text overtook the log entry that carried it.
- **Fix:** No envelope is written while the log lacks a lead, as for a conversation's keys.
- **Cost:** The first texts after such a correction wait for one log entry.
- **Test:** `TestTextOfAFastClockIsNotWrittenBeforeItsLeadIsLogged`

Seed 11018 had the same symptom. The restored profile queued its text while the lead applied, and read the log only after that had ended, so it resealed nothing.
Each envelope is now judged by the round of its sealing: `TestTextThatWaitsUntilALeadHasEndedFollowsThoseOfTheFastClock`.
