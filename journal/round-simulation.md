# Simulating a round across operators

## Problem

Raft recovery and the mailbox tier each had a seeded simulation. No seeded test connected a receipt at the entry to a record in a mailbox, and that promise crosses twelve Raft groups.

## Options

| Option | Result |
| --- | --- |
| Real nodes under `testing/synctest` | On paper: it would cover the roles' goroutines, but their order is not seeded, so a failure would not repeat |
| The consensus simulator under every group | On paper: the time would go to Raft, which has its own simulation |
| A second simulation beside the mailbox tier's | On paper: two drivers for the same commands |
| Extend the mailbox tier's, with Raft reduced to its contract | Chosen: `internal/simulation`, about 150 ms of CPU for each schedule |

A group is one log and two replicas. A proposal commits at once, late, repeatedly or never. One replica lags and is restored from snapshots, and both act as the leader. The entry's and the hop's state machines moved to `entrystate` and `hopstate` for this.

The state machines are the production code. The roles' loops are restated as steps, so a bug that exists only in a loop is out of reach. So are the cryptography, Pebble's snapshot files, clock skew, and the rollback of a whole group. Replies are bound only as dishonest offers. Cluster tests cover those.

## Results

3,200 schedules took 165 s on three cores of a busy machine, and found no violation. The default is 100 for each core.

| Event | Count |
| --- | --- |
| Rounds committed during faults, committed afterwards, aborted | 70,067; 19,415; 22,283 |
| Receipts in committed and in aborted rounds | 133,596; 31,603 |
| Commands lost, delayed, applied again | 255,715; 581,922; 710,949 |
| Restores, stalls, inputs that a hop refused | 123,208; 20,609; 116,796 |

`TestChecksDetectPlantedBugs` breaks nine protocol rules in the steps. Each gives its expected violation within six schedules.

I also compiled 28 one-line bugs into the five state machines with `go test -overlay`: 2 in entry control, 8 in the entry shard, 5 in the hop, 4 in mailbox control and 9 in the mailbox shard.

| Bugs | First failing seed |
| --- | --- |
| 23, such as a fourth undecided round, admission after the seal, binding below the floor, and a shard's report counted twice | 7 or lower |
| Imported reports behind the intake cursor | 36 |
| Staging before the import ends | 64 |
| A restore that keeps the entry shard's rounds | 158 |
| A submission admitted twice; a sealed round that is later abandoned | Missed in 200. Each now has a check, and fails at seed 0 |

## What failed

- The mailbox tier drops a second copy of a write, so "stored exactly once" hid the double admission.
- At one high fault rate, a schedule committed only 13 rounds. Each now draws its own rate and is longer: 28 rounds, and 2.5 times the migrated records.
- One migration never ended. That was the driver: its export did not wait for the source, as the real one does.

## Protocol review

| Finding | Result |
| --- | --- |
| A restarted hop refused earlier rounds with a retryable error, so the network waited for `round_timeout` | Fixed. With a 600 s timeout, `TestRestartOfAWholeHopAbortsRoundsBeforeTheirTimeout` got no receipt in 120 s, and now ends in 6.5 s |
| With a fixed suspicion timeout, `transport.Follow` delivered nothing over a 400 ms path | The adaptive timeout had just fixed it. `TestFollowDeliversOverASlowPath` fails on the earlier code |
| The entry's `lateFetchWindow` depended on the hops' release delay | It is now derived from `dataflow.ReleaseDelay` |

One replica's refusal cannot be final, or one node's restart would abort rounds. So the worker waits for every replica's refusal, and each first passes a read barrier, in case it has yet to replay the binding.

## Review of changed tests

| Change | Judgement |
| --- | --- |
| The governor's goodput left out the onset | Looser. [Fixed and restored](entry-overload.md#independent-review-the-onset-counts) |
| A sealed round survives a restart "of its shard", no longer "of the entry" | Correct: the old test restarted whole hops, which must refuse the round. The new hop restart test covers that case |
| The mailbox simulation went from 400 to 300 steps | Fewer faults, with no changed assertion. Its seven planted bugs are among the 28 |
| Entry and moderation cluster tests run serially, the former only under `-race` | No limit or workload changed |

`TestRollbackOfTheEntryAbortsTheLostRound` skips itself if stopping three nodes outlasts a round, so a loaded machine may not run it.
