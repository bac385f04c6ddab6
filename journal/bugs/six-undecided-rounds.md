# After the entry's rollback, six rounds were undecided

It was a documented limit, and a model that wrote none of the code reproduced it on real processes.

**Symptom.** With three rounds undecided, every entry disk was restored from a backup. The entry opened three more.

**Cause.** The rounds group detected its rollback only from the entry's shards, which had been rolled back too.

**Fix.** Each replica asks the mailbox tier for its last opened round at its start, and opens none until that one is decided or past its timeout. A round whose plan never reached the mailbox tier gets no decision and no commit, and its senders retry.

**Cost.** A replica that has just started opens no round until mailbox control has answered once. A failover does not wait.

**Test.** `TestRolledBackEntryWaitsForItsLostRounds` in `internal/node/server`.
