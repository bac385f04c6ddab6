# Flow control for uploads

## The problem

Two failures had one cause: the client learned about the network only by losing chunks.

- At full size, uploads stopped for 40 s after the loss of a site, and needed over 4 minutes after a restart of every server. Each refusal doubled a backoff of up to a minute, which no committed round ended. A shorter backoff had [collapsed the network](alert.md), because a retry cost a handshake and chunks.
- At 64 kbit/s, or a round trip of 2 s, no chunk reached its round. An onion is valid for one round, and the entry admitted it for under 2 s.

## The limits

| Case | Limit | Measured |
| --- | --- | --- |
| 1,200 queued photos and 117 more a second, on one machine | The nodes' start, and one pass: about 5 s. The capacity then restarts at 1,024 chunks a round, of which the backlog fills 14: 12 s | 13.0 to 15.2 s |
| 12 slots at 32 kbit/s, beside 10.5 kbit/s of other slots | 188 KB at 2.7 KB/s: 70 s | 111 s in the web app, and 100 s in the model |
| 12 slots at a round trip of 5 s | 3 round trips to connect, 4 of slow start, and the answer's half: 38 s | 48 s in the model. The rest is slack |

## Recovery

Only the chosen option was built.

| Option | Result |
| --- | --- |
| End the backoff when the session sees a commit | Every queued upload returns in one round: 3,600 handshakes and 340 MB at full size (computed). It also misses an outage of only the chunk store |
| A retry time in each refusal | The entry does not know when an outage ends, and each retry still costs a chunk |
| A reservation in a named round | No chunk would be capped. But the client needs its link's speed before it asks, and a slow link would hold a reservation for a minute |
| **Permits in order, at the rate of the lane's quota, and empty rounds as probes** | A waiting upload costs pings. The entry finds the repair itself, and the backlog leaves at the rate that the planner allows |

`BenchmarkRestart` compared ffeb0a10 with f63bde65, alternately, on an idle 32-core machine. Both have the planner that no longer sheds uploads, so this is the gain of the permits and the new client together.

| | Before | After |
| --- | --- | --- |
| The last queued upload, from the nodes' start | 76.9; 74.1; 11.6 s | 15.2; 13.0; 13.0 s |
| The median queued upload | 7.7; 4.8; 4.8 s | **8.0; 8.8; 8.7 s** |
| The median upload that began in the next 10 s | 32.2; 46.5; 2.1 s | 6.4; 6.1; 5.9 s |
| The median upload before the failure | 2.04; 1.80; 1.81 s | 1.94; 1.85; 1.83 s |
| Bytes sent for each byte of chunks | 1.56; 1.55; 1.22 | 1.12; 1.13; 1.12 |
| CPU seconds of the whole run | 1,679; 1,514; 695 | 908; 724; 659 |

The old client collapsed in two runs of three, and was faster in the third, because it overfilled the first rounds. Permits cost the median queued upload about 4 s.

At full size, on machines with slow hosts, 58% of the uploads of 4d3d27e5 never ended. With permits all ended: within 10 s of the loss of a site in the median generator, and **64 s after the restart**, against a target of 45.
In the 25 s after that restart, the rounds sealed about 70,000 slots, while only 2,800 photos, or 34,000 slots, ended. The guess is that capped and failed submissions waited for the whole queue again, so their requests now go first, [up to half of the rate](bugs/repeated-permits-starve-uploads.md). That change has not been timed alone.
A later run took 75 s after the restart. In it, about 1 in 25 uploads that were queued at the loss of the site needed over a minute. In the model, a stall of the entry looked like a slow uplink, and earned its backoff of 30 s.
That now needs two such connections in a row, which lowered the model's worst case from 31 to 23 s. That this was the cause at full size is a guess.
What stands in the way is the capacity: it was 1,100 to 2,400 chunks a round while the writes caught up, and new photos alone need 1,400.

### Free failures

A failed round can still store chunks on the shards that work. Without a charge, a member could store 16 GB a day during the outage of one shard (computed). A second token bucket for failures would bound that, and would in the end charge an honest member again.
Instead, a lane seals no chunk after two failed rounds, until an empty one succeeds.

### Unused permits

A permit is free, so idle connections could take all of them. A rule for each connection does not help, because a handshake renews it. The lane instead grants faster while the rounds stay under half full.
In the unit test, a request behind 1,000 idle ones then waits under 15 s, against 100 s (computed).

## Slow links

| Option | Result |
| --- | --- |
| Only fewer slots, and the right one-way delay | A chunk still fills the uplink's queue for 4 s at 32 kbit/s, so the write slots behind it miss their rounds |
| The client holds the last bytes until the round opens | No change at the entry. But one retransmission at a long round trip exceeds the 2 s of admission |
| A window that grows until the queue does, as in LEDBAT | The overshoot lasts a round trip, which is 5 s of queue at 5 s |
| **Fragments with a Ping each, and an entry that holds early submissions** | One fragment's delay measures the link without filling it. A wrong prediction costs time, and seldom a chunk |

The model is in `upload_simulation_test.go`: the real client in virtual time, a link with one queue, and 1,300 bytes of other slots a second. Each figure covers nine seeds, and has one change.

| Change | Link | Before | After |
| --- | --- | --- | --- |
| The window doubles as TCP's does, and not eightfold; the rate falls to the measured one, and not by half | 32 kbit/s with a token bucket of 32 KB | Texts wait up to 17 s, 338 KB | 4.9 s, 268 KB |
| The rate regrows fourfold after a single delay, with a second probe | 20 Mbit/s with 30% loss | 8.8 s in the median | 4.2 s, and 7.7 s in the final code |
| A lone Ping as the base of the delays, and a smaller probe after a slow handshake | 32 kbit/s | 95% of the texts wait up to 417 ms | 160 ms |

What failed:

- **The fourfold growth for every fragment.** The delay of 512 bytes is mostly the error of its base, so slow links overshot, and texts waited up to 8 s.
- **The Hello as the base.** The model passed, and real processes did not: the Hello waited behind a write slot, or a proxy merged it with the probe. A link of 32 kbit/s then got 16 KB in two seconds, and a text took 14.6 s.
- **Sending the write slots earlier during an upload.** In three pairs of real runs, the median text took 0.3 s longer in two, and the 90th percentile hardly changed. It was removed.
- **A base that never rises.** An independent tester, a model, added 160 ms to the path during an upload, which then ran at 1.6 KB/s. A pause with lone Pings now tells a queue from a longer path: 1 MB takes 20 s, against 36 to 40 s on 4d3d27e5.
- **That pause after every 8 delayed fragments.** At 32 kbit/s the smallest fragment counts as delayed, so uploads took up to 48% longer, and at 12 kbit/s the base followed the queue up to 5 s.
- **A fixed backoff on a link that is too slow.** The same tester's file waited 77 s after the link had recovered. The session's own delay now ends the wait, and the file follows in 23 s.

What remains: a token bucket hides the rate until it is empty, so texts wait for up to one window, which is 5 s in the model. A link with 0.5 s of jitter and 2% loss takes 72 s at a round trip of 2 s, against 20 s without them.

## Cover and cancellation

A cover upload used to end after 2 minutes, so a stall or a slow link showed the entry which uploads were real. It now lasts as a file does. `SaveProgress` used to delay only a file's next submission, and now runs beside it.

| Option for a cancelled upload of up to 36 slots | Result |
| --- | --- |
| End it | The entry learns that it was real |
| End it, and end cover uploads at random | The entry gets only likelihoods, which depend on how often members cancel |
| **End it if it has not connected, and otherwise send no-ops** | The entry sees the same frames, which a test compares. It costs up to 36 slots, and the next file waits for them |

## The mailbox's 94 ms

The full-size trace showed 94 ms of computation for 470 chunks. `StoreRound` did not mark its wait for two Raft commits, of 7 MB and of the holdings record, and unmarked time counts as computation. The trace now marks it. The step was not made faster.
