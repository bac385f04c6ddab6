# After a restore, a nickname named the wrong member

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** `hush send steward` reached the former steward.
- **Cause:** Logged nicknames were applied one at a time, and one that another conversation still held was dropped. A group’s later nickname was not logged.
- **Fix:** The nickname is a setting of its own, for contacts and groups, and the later holder wins. A command waits for the log before it resolves a nickname. At first only those that send did, and another model blocked, promoted and deleted the wrong member.
- **Cost and limits:** A new kind of setting, which earlier releases ignore. Until a restored profile has been online, a command needs an ID or a fingerprint.
- **Tests:** `TestRestoreRecoversMovedLocalNames`, and `cmd/hush/testdata/restore.txtar` for the wait.
