# Copied files sent a text to a nickname's former holder

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** After a profile's directory was restored from a file backup, a one-shot `hush send steward` reached the former steward, who had since been blocked.

**Cause.** Nothing in the files shows that they are old. Only the log does, and the command resolved the nickname before it connected.

**Fix.** A one-shot `hush send` to a nickname first reads for up to 10 s. If that reveals another copy, it waits for the whole log. So does a request or an acceptance, which would carry a replaced display name. A replay that changes the name sends it to each contact that this copy has written to.

**Cost.** Each such command takes one more round trip, and up to 10 s more behind a backlog or while the network is unreachable. An ID needs no wait. The wait takes at most a quarter of `--timeout`: at first it could take all of a short one, and nothing was sent.

**Second fix.** A text that was queued offline, or during a longer catch-up, still used the files' nickname. Now the first write of a text to a chat with a nickname waits until the run has read the log's earlier entries. If a replay changes that nickname, the text becomes `held`.
After each start, such a text waits for the missed indexes, as a post already did: 40 to 60 MB for a week offline.

[Other commands](copied-files-block-wrong-member.md) and [the display name](copied-files-display-name.md) were fixed later.

**Tests.** `cmd/hush/testdata/restore_names.txtar`, `membercli.TestReadBeforeASendIsLimitedByTheTimeout`, `client.TestCopiedFilesCorrectTheNameOfAnEarlyRequest`, `client.TestCopiedFilesSendNoTextToANicknamesFormerHolder`. `cmd/hush/testdata/held_text.txtar` checks the advice for the held text.
