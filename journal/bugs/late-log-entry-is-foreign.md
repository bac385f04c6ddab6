# A client took its own late log entry for another copy's

Found by a model, as an independent tester.

- **Symptom:** After an outage of over 32 days, it said that someone had its keys.
- **Cause:** The mark of an own entry expired from the round in which the entry was built.
- **Fix:** Each write renews the mark.
- **Cost:** None.
- **Test:** `TestLogEntryFromBeforeAnOutageIsNotAnotherCopy`
