# Declining a former contact’s disappearing text destroyed its evidence

Found by a model that wrote none of the code, testing clients on a real cluster.

- **Symptom:** 35 s after `contact decline`, the threat could not be reported.
- **Cause:** Declining marked the text read, which started its timer.
- **Fix:** That timer ends no sooner than the reporting window. A later acceptance makes the text unread again: without that, another model saw it outlive its timer.
- **Cost:** A declined text stays for up to 32 days.
- **Test:** `TestDeclinedDisappearingTextStaysReportable`, `TestDeclinedTextDisappearsAfterAnAcceptanceAndAReading`
