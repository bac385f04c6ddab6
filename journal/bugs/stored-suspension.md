# A one-shot command refused a reinstated member

Found by a model that wrote none of the code, testing the fixes of chats on a real cluster.

- **Symptom:** After a reinstatement, an admin’s commands failed as suspended until another command connected.
- **Cause:** Only some commands checked a stored suspension with the entry.
- **Fix:** Any one-shot command that is refused for it connects, and runs again if the suspension has ended.
- **Cost:** Such a refusal needs the network.
- **Test:** `cmd/hush/testdata/moderator.txtar`
