# The command could not raise the category of a deleted message's report

**Found by** a model that wrote none of the code, testing clients on a real cluster.

**Symptom.** `hush report ID --category threat` said "not found".

**Cause.** The command previewed the message first.

**Fix.** It uses the earlier report's preview.

**Cost.** None.

**Test.** `cmd/hush/testdata/restore_reports.txtar`.
