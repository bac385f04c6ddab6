# A restore did not recover a direct threat from before a block

Found by a model that wrote none of the code, testing restores on a real cluster.

- **Symptom:** The chat was empty, and the threat could not be reported without unblocking its sender.
- **Cause:** A block paused the whole reader and the history request.
- **Fix:** If the block is newer than the backup, the client reads the records from before it and asks for the rest. Of later records it accepts only the answers.
- **Cost:** The blocked member’s client gets a resend request, and its records are read until it answers.
- **Test:** `TestRestoreRecoversDirectTextsFromBeforeABlock`, and `TestBlockAfterARestoreDoesNotEndTheRecovery` for a block during the recovery, which another model found
