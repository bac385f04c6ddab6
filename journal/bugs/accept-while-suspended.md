# A suspended member could accept a request

Found by a model that wrote none of the code, reading the code.

- **Symptom:** The request was consumed, and its answer waited for a reinstatement.
- **Cause:** Accepting did not check for a suspension.
- **Fix:** It is refused, and the request stays.
- **Cost:** None.
- **Test:** `TestSuspendedMemberCannotAcceptARequest`
