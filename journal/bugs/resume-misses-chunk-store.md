# `hush node resume` timed out if it preceded the chunk store's start

**Symptom.** `TestResumeSucceedsOnOneReplicaAtATime` failed in two runs of all tests, with "control waits for its peers or for a leader".

**Cause.** The command trusted the disks of the replicas in the node's first status. A chunk store starts after the others, so it was never trusted, and the command then waited for it.
Our first guess, that the store had committed nothing before the crash, was wrong: the test also failed after waiting for that.

**Fix.** The command trusts each replica when it appears. With several copies at once, the test failed 6 of 12 runs before, and 0 of 12 afterwards.

## It could also return before the store appeared

**Found by** reading. If the other groups already had leaders, the command printed "has resumed" and left the chunk store waiting. Its timeout named the first group that was not ready, usually `control`, although that one had recovered.

**Cause.** A status listed only the replicas that ran, so the command could not know that one was missing.

**Fix.** A status has `starting_groups`, and the command waits for them. A store that waits for its peers to create the group is not listed, because an upgrade with a dead replica never creates it. The error describes only a group that has not started or recovered.

**Test.** `TestResumeWaitsForTheChunkStore`, in virtual time.
