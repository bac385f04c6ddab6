# The upgrade procedure stopped a group that had a dead replica

**Found by** a model that wrote none of the code, testing upgrades.

**Symptom.** With one mailbox replica of three dead, "stop all, then start all" stopped every round until `node resume` ran on both others. The first `resume` exited with 1, although it took effect.

**Cause.** A replica resumes after a clean stop only if a running peer witnessed that stop. With all of them stopped, no witness is left. `resume` waited for a leader, whose election needs the second `resume`.

**Fix.** `resume` succeeds once the node's replicas have recovered. If no leader follows within 5 s, it names the next step. The procedure starts with the replacement of dead replicas.

**Why an upgrade cannot resume unaided.** In the second release, the last replica to stop has no witness, and writes no record of its stop. Compare two histories, with C silent at the end of both:

1. C is dead. A stops, with B as its witness. B stops.
2. A stops, with B as its witness, and its disk is copied. A starts, and B vouches for it from memory. B stops. A and C commit a command. A is restored from the copy.

The disks of A and B can be the same in both. The second has only one damaged disk, so the guarantees apply, and resuming would lose the command.

**Stops of later releases.** These now record the joint stop on every disk. Each stop names its *partners*: all other voters but one, each of which accepted the notice or had already stopped.
A restarted partner vouches from its own stored stop, for the first process of each name that probes it, and erases that stop before it answers any probe. In the second history, B's start has erased its record, so it does not vouch.

The earlier objection was that two snapshots from that stop pass as current. That is a rollback of a majority, which no group detects in any other case either.

| Rejected, on paper | The history that breaks it |
| --- | --- |
| Any stopped peer may vouch | A resumes with C and commits. A's copy then resumes with B, which has stayed down |
| Two partners of five voters, as for witnesses | A recovers through B, C and E, and A and B are rolled back. B then vouches falsely, and D truthfully |

So five voters resume with one dead replica, and not with two. A first version counted any message as a process's first contact, so a late notice from the stopped process cost the next one its vouch.

**Cost.** One write at the first probe after a start. A stop among five voters waits up to 200 ms for its third partner. An upgrade from the first three releases still needs `node resume`, which `hush node status` says.

**Test.** `TestGroupWithADeadReplicaResumesAfterAJointStop`, `TestCopyOfAJointlyStoppedDiskDoesNotResume` and `TestSimulationOfJointStops` in `internal/replica/consensus`.
`TestResumeSucceedsOnOneReplicaAtATime` in `internal/app/cli/operatorcli`.
