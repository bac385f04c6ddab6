# The first run after a one-shot command probes every group

**Open.** No fix has been tried.

**Recorded** as a known issue of the fourth release.

**Symptom.** The run reads the mailboxes of all of the member's groups at once, which shows the exit that set.

**Cause.** A command that reads only the profile log advances `IndexRound` and not `BroadcastRound`, and keeps the group digests only in memory. The next session asks for the indexes after the former, so `probeBroadcastChannels` replaces the missing digests with reads.

**Expected failure.** `client.TestRunAfterAPausedOneProbesNoQuietGroup`: 13 reads for three quiet groups, and none without the pause.
