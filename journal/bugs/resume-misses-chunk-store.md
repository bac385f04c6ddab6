# `hush node resume` timed out if it preceded the chunk store's start

**Symptom.** `TestResumeSucceedsOnOneReplicaAtATime` failed in two runs of all tests, with "control waits for its peers or for a leader".

**Cause.** The command trusted the disks of the replicas in the node's first status. A chunk store starts after the others, so it was never trusted, and the command then waited for it.
Our first guess, that the store had committed nothing before the crash, was wrong: the test also failed after waiting for that.

**Fix.** The command trusts each replica when it appears. With several copies at once, the test failed 6 of 12 runs before, and 0 of 12 afterwards.
