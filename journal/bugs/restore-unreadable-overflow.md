# A restore lost a contact’s texts beyond 4,096

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** The newest texts were never requested, and the member was told that the contact no longer had them.
- **Cause:** An envelope that did not decrypt counted as lost once 4,096 others were waiting.
- **Fix:** The client records the rounds of those envelopes, and reads them from the mailbox again when the others are settled. Pausing the reader would not work, because the answers arrive on the same channel.
- **Cost:** The excess is read once more for each 4,096 texts.
- **Test:** `TestRestoreRecoversMoreUnreadableTextsThanItStores`
