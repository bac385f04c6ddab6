# A pin's copy carried an edit that its author had cancelled

**Found by** a model, as an independent tester.

**Symptom.** An author edited a pinned post offline, saved a backup, and cancelled the edit. After a restore, the edit was `held`, and yet every member's pin showed its text.

**Cause.** A copy held the version that its author's history shows, which includes queued and held edits. So the copy could also leave before a queued edit that was then cancelled.

**Fix.** A copy holds the newest version that the servers have stored. It therefore follows its edit by a round or two, where it used to leave with it.

**Test.** `client.TestPinCopyOmitsAHeldEdit`.
