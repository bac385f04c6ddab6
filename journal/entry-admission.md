# Receipts, refusals and lost rounds at the entry

The options in this entry were judged on paper. The chosen ones are tested in `internal/entry`.

## A refusal must be true

A member may resubmit to any replica, so a replica that refuses may not know that another has just admitted the same onions. Under overload, refusals must also be cheap.

| Option | Judgment |
| --- | --- |
| Commit or read-barrier each refusal | Consensus for the traffic that overload should shed, and a barrier misses proposals in flight |
| Answer every local problem with "unknown" | Members change replica, so a skipped round causes a handshake storm |
| Close skipped rounds in the log by the clock | One wrong clock closes hours of future rounds |
| Refuse on monotonic conditions, and mark first attempts | Chosen |

Sealed, quota reached and slot limit reached all stay true, so any prefix of the log proves them. Everything else (a full queue, a skipped round) is definite only for a copy marked `first_attempt`. The flag's default is the safe one.

## A shard that lost its log

If every replica is rolled back during a round, the shard would seal it without onions that have receipts. From the disks alone, that equals a restart.

| Option | Judgment |
| --- | --- |
| Register each batch with the control group | A second commit before each receipt, and the groups may share disks |
| Abort every undecided round after a restart | Loses sealed rounds, which are complete |
| Only a replica that has run since the round opened may seal it | Chosen: no cost without faults, and one survivor saves the round |

The same rule on the control leader prevents the reuse of a round number.

A wrong guess: the first test of a sealed round restarted all of hop 1, and the round timed out. The shard served it, but a hop whose control replicas all restarted binds no earlier round, by the same reasoning. So a sealed round survives the restart of its shard, and not that of a hop's whole control group before the binding.

## No manifest commit

The first design had the control group commit a manifest of the sealed batches. The plan already names the shards, a sealed lane is immutable, and hop 1 binds each lane's digest before it releases output. The manifest would add a serial commit to every round and protect nothing more.

## Replies for a resubmission

Fetching all three lanes on every replica triples the reply traffic. Fetching another lane on demand at any time lets one late resubmission make five hops mix the round again, since they release it after a second. So a replica fetches on demand, for 750 ms after its first result. A later resubmission gets its receipt and the decision, and the client repeats its reads.
