# Joins

On real machines, joins ran at 1,100/s, so 3 million members would have taken 45 minutes. Each join had its own TLS connection, call to
moderation, read barrier and Raft command, and used one lane of the curve kernels. Moderation alone reached 4,700 to 6,800/s.

| Option | Result |
| --- | --- |
| Import members into moderation's state from the benchmark (on paper) | Tests nothing of the join path |
| Lease blocks of an invite's uses to replicas (on paper) | A crash loses or repeats uses |
| Batch inside moderation only (on paper) | Keeps one call for each join, on links where packets are expensive |
| **The entry merges waiting requests into one call, which is one command** | Use limits stay exact, because the command decides its joins in order |

## When to call

The first version sent whatever had queued during two concurrent calls. With one join for each connection, little had queued, and
moderation spent 1.5 ms on a join over its three replicas. Spacing calls that are not full by 50 ms cut that to 0.6 ms, and raised the
rate from 1,394 to 1,690/s (one run each; every node and the tool on 8 cores). The first join after a pause does not wait.

That path is now limited by connections. The entry spends 1.3 ms on each, and more shards divide that.

## Many keys on one connection

A frame may hold several requests, so that a benchmark needs no handshake for each key. Without a limit, 8,192 anonymous connections could
each queue 256 invalid requests before the first refusal counted against their source, and one valid request could be replayed without end.
So a connection starts with the 4 requests that it always had, and earns 2 more for each new member, up to 256. Only an invite's uses
raise the allowance. A hedged or retried call can report a new member as repeated; that costs the connection, and no use.

## Result

| Run | Joins/s |
| --- | --- |
| 21 nodes and the tool on 8 cores: 400,000 keys before the 50 ms spacing, 150,000 after | 14,927; 16,515 |
| The same on 16 cores with faster signature kernels, 3 million keys | 40,283, with no decline as the table grew |

In the last run, a join cost each moderation replica 46 µs and the entry 16 µs. The tool generates, seals and verifies each key with the
client's unbatched functions, and had the remaining cores. In a replica's profile, 24% is the search for absent member keys, mostly in
the memtable, and 19% is opening requests. The count of members was exactly 3,000,000. Two more processes then added 70,000 each while
an entry replica and all three moderation replicas were killed and restarted, and it was exactly 3,140,000.

## Addresses in an invite

Every code names the same four replicas. To spread the load, commit 7a25dd2 derived them from the invite's secret instead.
That told the entry [who shares an invite](review-cryptography.md#third-review-after-the-speed-work), and was reverted.
