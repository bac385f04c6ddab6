# A stale tab erased a running profile

Found by a model, as an independent tester.

- **Symptom:** After one tab had cancelled a move, **Erase the copy here** in another erased the restored profile.
- **Cause:** That tab followed no events, and the call did not say what it meant to erase.
- **Fix:** The tab polls the session, and the call names the phase that the tab shows.
- **Cost:** None.
- **Test:** `TestMoveKeepsTheScreenLock`, and the test of two tabs in `interrupted_action_test.go`
