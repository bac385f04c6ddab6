# Slow nodes, and the cost of a failover

Every figure is from one run, on part of a 32-core VM that other runs kept busy. That alone moved an idle round's decision from 0.03 to 0.3 s, so most comparisons ran side by side.

## Problem

On [real machines](full-burst.md), one starved entry replica delayed every round. With 4,000 members and 200 messages/s on loopback, every role and every kind of slowness did that. The table gives send-to-read latency in seconds, in
`workloads/slow-nodes.toml`. Without a fault, p50 is 1.2 and p99 about 2.0. The old build had 6 cores and the new one 8; an 8-core run of the old build with 8 s faults was as bad.

| Fault, for 10 s | Second half, before: p50, p99 | After | Whole fault, before: p99 | After |
| --- | --- | --- | --- | --- |
| Entry leader's link, 80 ms | 5.2, 7.7, and no round committed | 1.2, 2.0 | 12.5 | 4.9 |
| Hop 3 leader's link | 3.6, 5.3 | 1.2, 2.0 | 8.2 | 2.5 |
| Mailbox shard leader's link | 3.6, 4.6 | 1.1, 1.7 | 4.5 | 2.7 |
| Entry follower's disk, 300 ms | 3.3, 7.2 | 1.2, 1.9 | 12.0 | 2.7 |
| Hop 3 leader's disk | 2.4, 3.1 | 1.2, 1.7 | 3.3 | 2.5 |
| Mailbox control leader's disk | 1.8, 2.8 | 1.2, 2.0 | 2.6 | 2.2 |
| Entry leader paused for 90 of every 100 ms | 2.9, 7.1 | 1.1, 1.7 | 11.9 | 3.1 |

A worker without a replica behaves alike. With 1,000 members and a slow link, the second half's p50 went from 2.6 to 1.1 s.

## Options

| Option | Result |
| --- | --- |
| Count the wait for the seal as overdue | On paper: every round still waits 1 s, and the members stay |
| A fixed limit on a replica's delay | On paper: under overload, every follower gives its lane to the leader |
| Compare the replicas' seal or commit times | On paper: a slow leader makes all three equally slow, and it covers only the entry |
| Callers compare their calls' latencies | On paper: they disagree, and so run a task twice. A call also waits for upstream hops |
| Each node compares its own lag with two peers', and announces the result | Chosen. Healthy lags were 1 to 5 ms, and slow ones 29 to 200 ms. One mechanism covers every role |

## What failed

- **One lag for everything.** A leader with a slow link sends its commit index late, to each follower at another time. So a healthy follower lagged, the leader was no outlier, and the shard stalled as before. Response lag is now compared separately.
- **Raft's leadership transfer.** It waits for the successor to have the whole log, which that link never delivered. After 300 ms the successor now campaigns anyway.
- **Comparing with the peers' newest lag.** After a common stall, such as a start, the last node to recover was an outlier. The comparison now covers the whole window.
- **Five samples a second.** They cost 0.008 cores a node, or 8% of a nearly idle cluster. At a quarter of that rate while nobody lags, 27 nodes and the generator took 2.41 cores, against 2.43 without samples.

Two overloaded clusters, with a p50 of 7 s and 53 s, had no outlier. A replica that catches up after a pause is sometimes avoided for a few seconds.

## Where a failover's time goes

| Cause | Evidence | Change |
| --- | --- | --- |
| One pause of under 1 s raised the node's suspicion timeout to 1 s, for half a minute | A 4 s pause of an entry replica, 5 s after one of 0.9 s: p99 2.4, 2.6 and 2.9 s | Each silence adds at most 200 ms: 1.9, 1.9 and 2.0 s |
| A resumed node got its tasks while it caught up | With 6,000 members, the next decisions were 0.60 and 0.72 s late | It is asked last for 2 s: 0.51 and 0.43 s, which is within the noise |
| A partitioned entry replica kept its members for 3 s | Maximum 6.4 s; and 14.2 s, with 1,000 members on 4 busy cores | It releases them 350 ms after it loses its leader, if no peer answers: 4.5 s in the second case, with all changes |
| Members never returned to a recovered replica | Three pauses in turn moved 4,100, 6,300 and 9,200 of 12,500 members | Each returns after 10 to 100 s |
| Under overload, a member pinged only after 1 s and two round trips | Members left 1.3 to 2.5 s after the pause | None. A limit of one round showed no gain, and was reverted: with 4,000 members on 3 cores, where both builds collapse, members went offline for an unresponsive replica 3,918 times against 3,156 |
| A reconnection takes 1.1 ms of the client's CPU and 0.85 ms of the entry's | 4,400 members took 1.5 s to reconnect on 16 busy cores | None |

None of this showed in 18 pauses of entry nodes on 3 cores that were 80% busy: p99 was 2.9 s in both builds, and the maximum 3.5 s before and 4.0 s after. The slowest messages there lose two rounds while their member detects the pause, and then wait for a slot.

## Reconnections

| Option | Result |
| --- | --- |
| At most 4 or 8 handshakes computing in a process | Worse: p99 5.2 to 7.1 s, against 2.9 to 5.3 s. Each handover of a permit waits for the scheduler |
| At most 16 dials per core in the generator | Its other members kept filling slots, but p99 was the same. Reverted |
| TLS resumption | On paper, from the profile: about a tenth. `crypto/tls` still does the key exchange |
| X25519 without ML-KEM | On paper: about a fifth, for less privacy |
| A standby connection to a second replica | On paper: no handshake in a failover. It doubles every replica's connections and their memory, all the time |

Over half of that CPU time is the generator's, which real members would spend on their own devices. Only the standby connection would remove the rest.
