# A block did not stop a queued request

Found by a model that wrote none of the code, reading the code.

- **Symptom:** The blocked member received the request, with its name and note.
- **Cause:** A block cancelled only texts.
- **Fix:** The request is held until the unblocking.
- **Cost:** None.
- **Test:** `TestBlockHoldsAQueuedRequest`
