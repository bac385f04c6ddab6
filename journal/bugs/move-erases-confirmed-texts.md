# A move erased the texts that were confirmed while it ran

Found by a model, as an independent tester.

- **Symptom:** Texts from a second tab, sent within 0.8 s of the start of a move, were nowhere afterwards.
- **Cause:** The client accepted writes between the copy of its database and its erasure.
- **Fix:** The copy and the stop share one hold of the profile lock, and the files are replaced under the directory's lock.
- **Cost:** `WriteMoveBackup` now stops the client. After a failed move the profile is opened again.
- **Test:** `TestMoveRefusesEveryLaterChange`
