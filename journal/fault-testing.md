# Fault testing

The problem: show that the promises hold in real processes under load, with a checker written by a model that wrote none of the
system. All figures are single runs on a shared 32-core VM, at load averages from 35 to over 1,000. Latencies are therefore noisy.

## What the checker can see

The first checker compared sends with reads. That misses the two worst bugs, because the client repairs them: it retries a write
that a committed round dropped, and it hides a second copy.

| Option | Judgement |
| --- | --- |
| Read the mailbox's database after the run | On paper only. It trusts the server's account, and does not work across hosts |
| Tie each receipt to its round's decision: a fragment must be stored by the first committed round with a receipt for it | Chosen. It needed one more trace hook, for the stored round of each fragment |

Decisions can arrive late, or in another host's file. So an observation is folded into its round as "wrong unless this committed" or
"wrong if it did", and judged at the end. That keeps one pass, and frees each message when it finishes.

Two bugs were planted in real servers. A mailbox that dropped 1 write in 256 gave 6 `partial_round` violations, although all 2,152
messages were read exactly once. Nine undecided rounds gave 3 `late_decision` violations. The other kinds are planted in histories.

Decisions carry no time, so clients cannot check the three-round bound exactly: the checker allows 3 s for propagation, and would
miss a limit of 4 to 7 one-second rounds. The deterministic simulation checks the exact bound.

## Mechanisms

Judged on paper: packet filters, network namespaces and small file systems need root. Loopback proxies double the system calls, and
cannot tell who dialed. A dialer injected through the context needs neither, and one end can stall both directions. The cost is two
Go-level hooks (`transport.WithDialer`, `wal.BeforeSync`) that no flag of `hush` reaches. It stalls streams and drops no packets, so
TCP's retransmission backoff is not tested.

## Findings

No run gave a wrong answer. These stalled or missed a target:

| Symptom | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| A partial partition aborted rounds for as long as it lasted | The node answered its callers' probes, and waiting for an input was never overdue. A leader kept its followers but could not reach the next operator | A task whose sources are all suspected is copied. Such a leader transfers its leadership | 11 aborted, 34 skipped, maximum 30.9 s | 0, 0, 6.9 s |
| Pausing an entry replica added up to 2.3 s | Members needed 1.3 s to leave it, and other replicas fetched its replies for only 0.75 s | 1.5 s. Hops hold each round 0.75 s longer | 25 lost replies in 38 faults | 0 in 30 |
| Latency stayed doubled after an overload | The client's delay estimate decayed by an eighth each round, so it submitted before the previous index arrived | It halves above 400 ms | Normal after about 20 rounds | About 8 |
| No leader for up to two minutes while other work saturated the disk | A voter's timer expired while it synced its vote, so it campaigned at once | Timeouts grow with the last sync | Simulated 2 s syncs: no leader in 50 s | An election and 5 commits in about 19 s |

The last one was an accident: the schedule slows only one disk of a group. A longer run on another machine also found a crash loop on
a corrupt Pebble blob file.

Rejected on paper: failing an isolated task, which would cancel healthy streams after a false suspicion under overload; and pinging
sooner for replies, which adds a frame per member and round exactly when the entry is slow.

## Latent corruption

Two of four 10-minute soaks ended with two of a group's three replicas empty. Both logs show the same sequence: a follower discarded
its directory, the leader added it as a learner, and 0.3 s later, when it had to send a snapshot, the leader met corruption in its own
Pebble files and discarded its directory too. Pebble verifies a block only when it reads it, so the leader had reported ready after
its own fault. The wrong assumption, in the system and in the schedule, was that ready means undamaged.

| Option | Judgement |
| --- | --- |
| Verify every file before reporting ready | On paper: a restart would take time proportional to the shard's size |
| Iterate over a Pebble snapshot | On paper: cached blocks hide damage, filter blocks are not read, and a long scan pins files and delays key erasure |
| Verify each file's blocks in the background | Chosen. Pebble v2.1.7's `ValidateBlockChecksums` omits value blocks and blob files, so the scrub reads those itself |

Without the scrubber, `TestLatentCorruptionIsRepairedBeforeSecondDiskFails` fails. Two disks that are damaged within one scrub interval
still stop a group, so `hush node bootstrap --keep-state` restarts it from the survivor. Making the survivor a group of one voter was
rejected on paper: it would acknowledge writes from one disk, and running the command on two nodes would create two live groups.
Instead all members join a new incarnation together, and ordinary recovery elects the only log that is not empty.

## Wrong guesses and misses

- The longer reply window first left a 4.5 s outlier, which looked like a second cause. The hops' release delay had not been raised
  with it, so a late fetch presumably mixed the round again. The 4.7 s maximum that remains had waited one round for a slot.
- 3,000 members and 1,100 messages/s on 8 contended cores built a backlog that outlasted a 90 s drain. The soak has 2,000 and 650.
- Without `round_capacity`, a sudden overload still misses 80% goodput: three oversized rounds open before any feedback, their replies
  time out, and the governor then undershoots. With it, onion goodput is 98%.

## The full soak

`soak.toml` ran on separate 8-core machines. With the first four seeds (244 to 247), only one finished: one met the Pebble crash loop
([pebble-corruption](pebble-corruption.md)), and two the latent corruption that led to scrubbing. After those fixes, seeds 244 to 259 all passed:
6,126,113 messages under 12,831 faults, with no violation, failed message or panic.
Seeds 301 to 316, after the overload and moderation changes, passed too: 6,119,376 messages under 12,721 faults.
With 500 ms rounds, so did seeds 401 to 406 (5 minutes each) and 501 to 516, whose totals are in docs/guarantees.md.
