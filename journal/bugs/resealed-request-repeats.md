# Copied files repeated a declined or revoked request under a new name

**Found by** a model that wrote none of the code, testing a fix on a real cluster.

**Symptom.** The files held a queued request. The other copy sent it, withdrew it and was renamed. The files then sent a new request, with the new name.

**Cause.** [The replay](copied-files-display-name.md) sealed every unsent request again.

**Fix.** It does so only for one that was queued after the rename, which the other copy cannot have sent.

**Cost.** A clock that is behind by more than the time since the rename still sends the earlier name.

**Test.** `client.TestCopiedFilesRepeatNoRequestFromBeforeTheRename`.
