# Detecting simultaneous failures

## Problem

On 363 real servers, rounds in flight took 4.5 s longer when 46 machines failed silently, 2 s longer twice without a fault, and 4.5 s longer
about 25 s after those machines restarted. None of the changes below was measured there by itself.

## Serial detection

A node was probed only while a call waited for it, and in a wide exchange only once it was a straggler. So each stage found its failed node when the round arrived.
`workloads/simultaneous-failures.toml` reproduces that on loopback, with 16 of 88 nodes failing at once. One run of each build, with three faults each:

| Added to the worst round | Before | With background probes |
| --- | --- | --- |
| Decision | 2.5 to 2.9 s | 0.7 to 1.1 s |
| Replies, after a pause | 4.1 s | 0.8 to 1.1 s |
| Replies, after a partition | 4.3 s | 4.4 s |

A run of the final build gave 0.8 to 1.2 s, 1.3 s and 4.4 s.

That partition leaves members connected to the isolated entry replicas. The last row fits the 3 s that such a replica waits before it disconnects them, which is unchanged.

Most peers send in every round, so only a silence of more than a round causes a probe. A copy of a task needs one source that its node does not normally use, so that source is watched too.

Rejected on paper:

- **No gate.** Each exchange would make P² probes every 100 ms.
- **Gossiping suspicions.** A node with a bad link would move everyone's tasks.
- **Detecting early, but hedging only at the gate.** Each of ten stages would still add 100 ms and a task's run time.

## Overload

Under overload every peer misses rounds, and probes are slow. A failed node never answers, so several late answers mean load, and they pause the background probes.

With 88 processes that need about 8 cores confined to 3 for 10 to 12 s, there were 39,019 extra fetch attempts before, 24,679 with background probes, and 13,105 with the pause too (one run each).
So overload that severe still causes mass hedging, and decisions take 7 to 8 s in every build. Before the confinement, CPU per peeled onion was 3% and 16% higher with background probes, in two 5 s samples on a shared machine.

## Stalls without a fault

Their cause was not isolated. Two candidates are removed: a lost SYN now costs 150 ms instead of 1 s, and a probe every 10 s keeps the route to each standby node in use.
A bulk connection that stalls while its node answers probes still waits for TCP, or for `stripeTimeout`.

## Catching up

A replica was ready once it had applied what was committed before its start. One that replays 150 s of log in 25 s then lacks those 25 s, which take
about 4 s more, and it held requests for results meanwhile. That fits the stall, but is an inference. Readiness now repeats its read barrier, and a mailbox replica that has not
staged a round refuses its results.

Loopback did not reproduce the stall. At 8,000 onions/s, with replicas 8 to 13 s behind or with an empty disk, replies were at most 0.2 s late in either build.
