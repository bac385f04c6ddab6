# `mod show --save-attachment` replaced any file

**Found by** a model that wrote none of the code, reading it after a trial of the commands.

**Symptom.** The command replaced the named file, such as a credential or another case's evidence, with bytes that the reported sender chose.

**Cause.** This is the third bug of its kind, after [backups](backup-replaces-any-file.md) and [exports](export-replaces-any-file.md). Their check was private to the member's commands.

**Fix.** The check is now `cli.WriteOutputFile`, which the member's and the moderator's commands share.

**Test.** `cmd/hush/testdata/attachments.txtar`.
