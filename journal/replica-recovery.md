# Recovering a replica whose disk may be old

## Problem

Raft assumes that a disk never goes back in time. A replica restored from an old disk forgets votes and acknowledgements, and can
elect a leader that lacks a committed entry. With recovery skipped, 18 of 100 simulated schedules violate safety.

## Options

All but the last were judged on paper only.

| Option | Verdict |
| --- | --- |
| A new Raft ID on every start | A whole-group power loss leaves no voter |
| Wait for a leader before voting | The same deadlock |
| Trust a live leader's answer alone | It may have been deposed with this replica's forgotten vote; only a clock could tell |
| Probe enough peers to intersect every quorum, then skip a term locally | Every restart forces an election. With 5 voters it is also unsafe in two ways, below |
| Probe everyone if possible; else move a sufficient set to a new term and probe again | Chosen. An ordinary restart causes no election |

The two flaws with 5 voters:

1. B acknowledges an entry to leader L, is rolled back, and hears from the three others, which lack the entry. L then reaches one of
   them and commits with B's forgotten acknowledgement. So the *responders* must leave the term before their logs are read.
2. Two rolled-back replicas count each other as witnesses. So recovering responders count as possibly damaged. The price: after a
   whole-group power loss, every node must run again, if only with an empty disk.

etcd's Raft never lowers a follower's match index. Removing and re-adding the follower locally would reset it, but the intermediate
configuration can commit with too small a quorum (read in the source, not tried). The leader re-elects itself instead.

## What each rule contributes

Each rule was removed by itself, and the simulation run from seed 0.

| Rule removed | First failure |
| --- | --- |
| Vote only for a log as current as the best reported | Seed 6: logs diverge |
| Move the responders to a new term (flaw 1) | Seed 569: logs diverge |
| Count recovering responders as suspect (flaw 2) | Seed 803: logs diverge |
| Adopt the highest term heard, and do not vote in it | Seed 951: logs diverge |
| Distrust a heartbeat's commit index | Seed 161: Raft panics |
| New term for a regressed follower | Seed 5: no convergence |
| Probe again when the floor stays out of reach | Seed 1307: no convergence |
| Learn the commit index from probes | None in 25,000 schedules. `TestCommitIndexSpreadsWithoutLeader` builds the deadlock directly |

With all rules, 50,000 schedules pass: 3.0 million commits, 206,000 old disks, 69,000 empty disks and 133,000 power losses.

## Wrong guesses that the simulation exposed

All three were deadlocks.

- "A new node announces itself to the leader." It probes only the desired names, and the leader may be the node being replaced. The
  leader now probes too.
- "The best reported log is always electable." A leader replicates before its own sync, so after power loss a learner can be ahead of
  every voter. Only voters now set the floor. To keep that safe, the leader accepts no proposal while a membership change is pending.
- "The commit index can be saved lazily." A promoted replica reported ready, power loss erased the commit index everywhere, and the next
  empty disk left no quorum. A membership change now syncs it.

## A planned restart while a peer is dead

In a group of 3, recovery needed both peers. So one dead replica and one restart stopped the network, until the procedure for lost disks was run.

| Option | Verdict |
| --- | --- |
| A "clean" flag on the disk | On paper: a copy has the flag too |
| Either peer vouches for a token | The replica resumes through one peer, and its copy later passes through the other. The simulation finds two leaders at seed 16 |
| The witness writes the token to its disk | On paper: the witness is rolled back and recovers, which restores a consumed token |
| Witnesses named on the stopped disk keep the token in memory, for one later process | Chosen |

The token is the session ID that every message already carries. If the witness vouches for every later process, the simulation fails at seed 10.
If it may vouch after a membership change, 2,000 schedules still pass, so `TestRemovedWitnessDoesNotVouch` builds that case directly. With all rules,
the 2,000 schedules had about 2,900 resumptions with a silent peer, and 2,000 returns of a cleanly stopped disk's copy.

Two cases need the operator: a crash, and the death of the witness during the restart. The remaining peer cannot tell either from a replica that committed with
the silent one and was then rolled back. `hush node resume` passes the operator's word through a file that a start deletes, and not through the admin endpoint,
which has no authentication.

## Responses are not simultaneous

The new faults changed the schedules, and seed 8,261 of 12,000 lost a committed entry with 5 voters, with no clean stop involved. I had assumed that a round with no silent
member sees every commit. But E acknowledged an entry and was rolled back; D answered E's probe without the entry, and then received it; the leader committed it, was
rolled back too, and only then answered. A round now ends only if each suspect responder's process was already known when the round began. That costs one more round trip when
several replicas start together. The flaw needs two damaged disks, so it did not affect groups of 3.
With that rule, 60,000 schedules pass, with 80,000 resumptions beside a silent peer and 58,000 returns of a cleanly stopped disk's copy.
