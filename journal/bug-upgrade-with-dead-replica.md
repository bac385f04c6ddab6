# The upgrade procedure stopped a group that had a dead replica

**Found by** a model that wrote none of the code, testing upgrades.

**Symptom.** With one mailbox replica of three dead, "stop all, then start all" stopped every round until `node resume` ran on both others.

**Cause.** A replica resumes after a clean stop only if a running peer witnessed that stop. With all of them stopped, no witness is left.

**Fix.** The procedure now starts with the replacement of dead replicas, and names the remedy. The replicas cannot resume unaided: two current disks look exactly like copies from an earlier clean stop, while the third replica may hold later commits (I8).

**Cost.** One more step.

**Test.** `TestCopyOfCleanlyStoppedDiskDoesNotResume` in `internal/replica/consensus` shows why a clean stop alone is not enough.
