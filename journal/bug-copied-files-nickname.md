# Copied files sent a text to a nickname's former holder (partly open)

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** After a profile's directory was restored from a file backup, a one-shot `hush send steward` reached the former steward, who had since been blocked.

**Cause.** Nothing in the files shows that they are old. Only the log does, and the command resolved the nickname before it connected.

**Fix.** A one-shot `hush send` to a nickname first reads for up to 10 s. If that reveals another copy, it waits for the whole log. So does a request or an acceptance, which would carry a replaced display name. A replay that changes the name sends it to each contact that this copy has written to.

**Cost.** Each such command takes one more round trip, and up to 10 s more behind a backlog or while the network is unreachable. An ID needs no wait. The wait takes at most a quarter of `--timeout`: at first it could take all of a short one, and nothing was sent.

**What stays.** A text that is queued offline, or during a longer catch-up, still uses the files' nickname, and so do other commands. Waiting without a limit would end offline sending for every profile. Holding each direct text until the log is read would delay it by the catch-up of the indexes, and was not built.

**Tests.** `cmd/hush/testdata/restore_names.txtar`, `membercli.TestReadBeforeASendIsLimitedByTheTimeout`, `client.TestCopiedFilesCorrectTheNameOfAnEarlyRequest`. `client.TestCopiedFilesSendNoTextToANicknamesFormerHolder` is expected to fail.
