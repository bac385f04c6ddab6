# Files that were copied during a run lacked the member’s own texts

Found by a model that wrote none of the code, reproducing recorded limits.

- **Symptom:** The copy showed a contact’s answer, but not the member’s text before it, and raised no notice.
- **Cause:** Sent texts caused a log entry only every 10 minutes, and none at a stop.
- **Fix:** A text causes an entry and starts a 10-minute lease on its contact. A copy thus lacks an entry or holds the lease. A clean stop ends all leases, and a profile that opens with one asks that contact for its own texts. An entry for every text would have tripled a text’s slots.
- **Cost and limits:** At most one entry for each contact in 10 minutes. After a crash, one request to each contact of the last 10 minutes. The entry follows its text by one slot, so a run that ends in between is not noticed.
- **Tests:** `TestFilesCopiedDuringARunRecoverTheNextText`, `TestCrashDuringALeaseRaisesNoNotice`
