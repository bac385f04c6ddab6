# A restored profile read nothing while a shard was full

Found by a model, as an independent tester.

- **Symptom:** `hush read` showed "Catching up" until its timeout.
- **Cause:** A replay ended only on reading this run's own log entry, which the shard refused.
- **Fix:** After a refusal, it also ends once the log has been read through the newest index.
- **Cost:** None. An entry of another copy that follows begins a new replay.
- **Test:** `TestRestoredProfileReadsWhileTheServersRefuseWrites`
