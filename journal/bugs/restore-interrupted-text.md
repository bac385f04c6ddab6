# A restore lost a new contact’s interrupted long text

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** A text whose fragments were stored an hour apart was never recovered.
- **Cause:** The history answer named only the period of the head, and the next.
- **Fix:** The author keeps the rounds of the fragments in other periods, and names them too.
- **Cost:** The author must have upgraded before sending.
- **Test:** `TestRestoreRecoversANewContactsInterruptedText`
