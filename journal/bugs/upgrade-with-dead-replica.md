# The upgrade procedure stopped a group that had a dead replica

**Found by** a model that wrote none of the code, testing upgrades.

**Symptom.** With one mailbox replica of three dead, "stop all, then start all" stopped every round until `node resume` ran on both others. The first `resume` exited with 1, although it took effect.

**Cause.** A replica resumes after a clean stop only if a running peer witnessed that stop. With all of them stopped, no witness is left. `resume` waited for a leader, whose election needs the second `resume`.

**Fix.** `resume` succeeds once the node's replicas have recovered. If no leader follows within 5 s, it names the next step. The procedure starts with the replacement of dead replicas.

**Why an upgrade cannot resume unaided.** In the second release, the last replica to stop has no witness, and writes no record of its stop. Compare two histories, with C silent at the end of both:

1. C is dead. A stops, with B as its witness. B stops.
2. A stops, with B as its witness, and its disk is copied. A starts, and B vouches for it from memory. B stops. A and C commit a command. A is restored from the copy.

The disks of A and B can be the same in both. The second has only one damaged disk, so the guarantees apply, and resuming would lose the command.

For stops of a later release, two replicas could record a joint stop on both disks. That was not built: it cannot help an upgrade from an existing release, and two snapshots from that stop would pass as current, where today they wait for the third replica.

**Cost.** One more step. The node's status has a new field, `has_recovered`.

**Test.** `TestResumeSucceedsOnOneReplicaAtATime` in `internal/app/cli/operatorcli`. `TestCopyOfCleanlyStoppedDiskDoesNotResume` in `internal/replica/consensus` shows why a clean stop alone is not enough, and `TestGroupWithADeadReplicaResumesAfterAJointStop` is expected to fail.
