# Copied files blocked or removed a nickname's former holder (partly open)

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** After a profile's directory was restored from a file backup, `hush contact block steward` blocked the former steward. `group remove`, `group admin`, `contact verify` and `chat delete` had the same fault.

**Cause.** [Only `hush send`](copied-files-nickname.md) read the log before it resolved a nickname.

**Fix.** Every command that resolves a name first reads the log. A one-shot command reads and writes nothing else meanwhile. A full sync was rejected: it would send the queued texts that a block cancels, and fetch texts that a deletion then erases unseen.

**Cost.** Such a command now connects, which the entry sees. It takes about a second more, and up to a quarter of `--timeout` after a long absence. An ID or a fingerprint needs no connection.

**What stays.** If the network is unavailable, or the missed indexes take longer, the command says so and uses the stored nickname. Nothing in the files shows that they are old, and refusing would keep every member from blocking by name while offline.

**Tests.** `cmd/hush/testdata/copied_nicknames.txtar`, `client.TestPausedConversationsExchangeNothingDuringTheReplay`. `client.TestOfflineCopiedFilesResolveAMovedNickname` is expected to fail.

**Later.** A client notices copied files by their inode and change time, and the command then refuses the nickname. Only a snapshot of the file system still gets the warning. See [registers](../account-registers.md).
