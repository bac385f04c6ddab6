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

## Setting up from one file

Counted from the manual, seven nodes took 59 commands: 7 each of `init`, `backup`, `sign` and `bundle`, one `genesis`, 4 on each machine, `export-keys` and a first invite.
An operator of one node ran 8, and that of `hop5` and `mailbox` 16. `init` and `bundle` failed when repeated after their last write.

| Option | Result |
| --- | --- |
| A command for each phase | The operator must know the phase, and each command needs its own repetition rule |
| **One command that is a function of the directory's files** | It calls the existing steps, and skips those whose last file exists |
| A genesis that everyone derives, from a start time in one identity file | Two exchanges, but a second format of that file, and still three runs |
| Identity files through one coordinator | Fewer copies, but the coordinator can replace a key unless everyone compares a hash by hand |
| A bootstrapped data directory in the bundle | One command fewer on each machine, but copying an old bundle to a new disk would bootstrap it again |

Moderation's operator goes last, and creates its key, the genesis and its topology in one run. That leaves it a command for `export-keys`.
`setup` signs without a pause, so "check the parameters that it prints" became a comparison with each operator's own file.

| | Before | After |
| --- | --- | --- |
| Commands of an operator of one node | 8, and 10 for moderation with its first invite | 5: three `setup`, `bootstrap` and `systemctl`. Moderation has two `setup`, and `export-keys` |
| Each further node | 5 | 2, on its own machine. So the operator of `hop5` and `mailbox` runs at least 7 |
| Commands for seven nodes | 59, of which 15 only check or invite | 32, without those 15 |
| Exchanges | 3 | 3 |
| Public files copied | 75, in 13 messages to all | 75, in 11 |

Six directories were set up on loopback while each command was killed with SIGKILL after a growing delay, until a run completed: 356 kills of `setup`, and 115 of `bootstrap` and `export-keys`.
The network then carried a photo, and the two key backups that were tried restored. No temporary file held a key. Two of the seven `bootstrap` commands were killed after their last write,
and the repetition then advised `--discard-state`. The command now keeps its marker until the node starts.

Of 26 rewritings of a setup file, as other editors and people save it, 12 gave the same bundle. The other 14 were invalid TOML or named no group, and each error gave the line or the value.

## Publishing through the Raft log

The vote in `internal/node/gossip` remains. A compare-and-swap in the control group's log was judged on paper only, and would not replace all of it. A topology must also be published to a group
that has no quorum or has halted, as after wrong addresses or for `accepted_loss_round`, so `--force` and the resolution of its conflicts would stay. A new command in a hop's log would also end that hop's rolling upgrade.
