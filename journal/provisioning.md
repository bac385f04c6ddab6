# Provisioning and online changes

## Problem

Six operators must create and change one network without sharing a secret. Tests, the demo and the benchmark need the same network in
seconds, on one machine or on 1,000. Two code paths would leave the real one untested.

## Options

All alternatives were judged on paper only.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Layout | One directory layout. A test network runs every operator's steps in one directory | A separate manifest for test clusters: a second parser, and the real path would run only in its own test |
| Agreeing on the genesis | Each operator checks it against the identity files before signing its first topology. That signature covers the network ID | Comparing a hash by hand: easy to skip. A separate signing round: the topologies already are one |
| Publishing a topology | An unauthenticated POST of signed documents to a control replica's admin endpoint | A gRPC method: the administration machine would need a node certificate. Copying files: 1,000 machines |
| Topology version | Assigned at signing, after an exchange with the network | A number in the file: forgetting to raise it would silently do nothing |
| Starting a group | An explicit `bootstrap` | Bootstrapping an empty directory: a node that lost its disk would vote with an empty log |
| TOML library | pelletier/go-toml, which gives the line of an unknown key | BurntSushi/toml gives only its name |

Provisioning 1,000 nodes took 6.3 s and 5.3 MB, on a machine with a load average near 70. One node loads and checks its files in 40 ms.

## What running the runbook found

- **Bootstrapping from an old bundle formed no group.** A replica was replaced online, and later the whole hop was wiped. Two bundles
  still listed the old member, so the three replicas bootstrapped from two member lists and ignored each other. A test cluster cannot
  show this, because its nodes share one `public/`. `node bootstrap` now first fetches the topologies from any running control replica.
- **The first lost round is the wrong value for `accepted_loss_round`.** A wiped shard halts at round 8, accepts it, and halts at 9. The
  status now prints the current round as the value.
- **After an accepted loss, a shard reused record indexes.** A new message was `delivered` at index 0, while the recipient's cursor was
  at 1, so it was never read. Only a test with a real client across the loss could see it: `TestMailboxResumesAfterAcceptedLoss`.
  Detecting it in the client fails once more records are written than were lost, so the fix belongs in the shard.
- **"Ready" is too early for a rolling restart.** Nodes were ready 250 ms after starting, so all three replicas of an entry shard
  restarted within one round. The shard cannot tell that from a rollback, and abandoned the round. `cluster restart` waits for a commit
  between nodes, and the runbook says to wait 3 rounds.
- **The first version of the quorum check compared the wrong lists.** It required a majority to stay in the list of nodes. Reading the
  node's code showed that a replica stops as soon as it leaves its group's list, so the check now uses that list.
