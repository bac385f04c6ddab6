# Running across sites

## Problem

On 114 machines in three sites 40 ms apart, with 0.1% loss, p99 was 6 to 13 s and 8% of the submissions were refused without a fault. When a site that had been cut off
returned, nothing was delivered for 8 s.

## Reproducing it on one machine

| Option | Result |
| --- | --- |
| A delay in each connection's reads | On paper: no slow start, no loss and no retransmission backoff, which turned out to matter most |
| `netem` | The kernel did not have it |
| A TUN device in a private network namespace, with a delay line behind it | Chosen |

With 1,500 members it refused more than the real machines did: 27 to 37%. Rounds took 1.5 s from their close, so the limit of three undecided rounds skipped one in five.
Skipped rounds, and not the clients' lead or the seal, caused the refusals. Neither of those was changed.

## Roofline

Up to its decision a round needs a seal, four bindings, a staging and a decision: seven commits of 40 ms, and the seal's 20 ms. That is 300 ms if no transfer leaves the site.
A trace of each fetch, with 600 members and P = 1, gives the milliseconds after the close:

| Round | Hop 2 has its input | Each later hop | The mailbox has its input | Hop 1 has the replies |
| --- | --- | --- | --- | --- |
| Roofline | 60 | 40 | 220 | 460 |
| In the leaders' site | 95 | 49 | 290 | 620 |
| In another site | 125 | 95 | 530 | 1,080 |

A transfer of 220 KB between sites took 90 to 250 ms, and one of 700 KB on a new connection 500 ms. The one-way delay is 20 ms, so bytes between sites cost far more than commits.

## Placement

| Option | Result |
| --- | --- |
| Every round on all workers | As before: nine exchanges between sites, each as slow as its slowest stream |
| Every round in one site | The fastest, but two thirds of the workers are idle |
| Rounds take the sites in turn | All workers are used, and two rounds in three take 240 ms longer to reach the mailbox |
| One site, and turns under load | Chosen. An operator who wants one round on all machines raises P |
| One site, and all workers under load | On paper: between close sites, spreading is so much faster that the choice would oscillate |

Operators order sites by name, so those that share locations agree without a protocol.

Wrong guess: that taking turns is cheap enough to start whenever the demand exceeds half of the estimated capacity. Every ramp then started it, on cold sites, and stalled
rounds for up to 3 s. It now starts only after six rounds at the delay at which rounds are skipped. That rule is tested on samples, and has not been measured under such a load.

Commit d3b7e6c let a distant network have five undecided rounds. In the governor's model, that skipped no round at a fixed delay of up to 1.3 s. It was reverted, because
three rounds are the promise. So a network whose rounds take over 1.35 s still refuses submissions.

## Losing a site, and its return

Each row is from one traced run with 600 members on a busy machine, so it shows a cause and not a precise gain.

| Cause | Evidence | Change |
| --- | --- | --- |
| A standby node has not been watching the sources of the task that it takes over | On paper: 350 ms for each of ten stages | One silent node causes a probe of its site, which is then suspected as a whole |
| A binding took 950 ms after the loss, against 60 to 150 at the other hops | Presumably a split vote: an election takes about as long as its jitter | Successors campaign in site order |
| A returned node got work 2 s after its first answer | No delivery for 2.8 s, from 2 s after the return | It asks to be avoided until it has caught up |
| Callers did not reopen the status stream after a failed probe | So that request had no effect at first | A successful probe opens it. The return then had no gap |
| Replies of rounds in flight went to the returned site, which mixed them again | A stall of 2 s when the avoidance ended | A node gets only rounds that open after its return |
| The site's nodes resumed up to 300 ms apart | One round crossed sites four times, and took 2 s | They resume at one instant, halfway between two rounds |
| A resumed replica asked for the leadership while it was behind | Its shard committed nothing for 0.85 s | It must first be current |
| Retransmissions back off for as long as the outage lasted | On paper | `TCP_USER_TIMEOUT` of 3 s |

## Result

Three alternating runs of 36 s on a 32-core VM, with `workloads/three-sites.toml`. The three scenarios ran side by side, which kept about 80% of the cores busy. The old build is 4a140fa
and the new one deea637, which also has other work on the forward pass. No run had a violation.

| Scenario | Figure | Old | New |
| --- | --- | --- | --- |
| No fault | p99, s | 9.2, 5.4, 4.8 | 2.3, 2.5, 2.2 |
| | Refused, % | 34, 37, 27 | 0.14, 0.17, 0.25 |
| | Close to offer p50, s | 1.49, 1.56, 1.48 | 0.59, 0.55, 0.53 |
| Site `a` is cut off for 16 s | p99, s | 11.0, 11.1, 7.7 | 3.0, 3.2, 2.5 |
| | Longest gap, s | 2.1, 2.8, 2.2 | 1.7, 1.8, 0.9 |
| | Refused, % | 45, 37, 42 | 3.7, 7.6, 3.1 |
| The leaders of an entry shard, the mailbox and hop 3 are paused or killed in turn | Worst p99 around one, s | 11.0, 6.8, 7.5 | 2.8, 2.5, 2.8 |

The gap of 8 s did not appear at this size in either build.

Each row below is the new build with one change disabled, in three runs of 21 s. The outage lasts 8 s. The other changes were not measured alone.

| Scenario | Without | p99, s | Close to offer p50, s | Refused, % | Longest gap, s |
| --- | --- | --- | --- | --- | --- |
| No fault | Nothing | 2.3, 2.3, 2.0 | 0.56, 0.53, 0.53 | 0.24, 0.05, 0.19 | 0.5, 0.6, 0.5 |
| | Rounds in one site | 13.5, 13.2, 11.6 | 2.33, 1.68, 1.70 | 50, 42, 47 | 2.7, 1.7, 2.1 |
| | Leaders in that site | 2.5, 2.4, 2.5 | 0.77, 0.67, 0.69 | 0.33, 0.14, 0.28 | 0.6, 0.5, 0.6 |
| Outage | Nothing | 3.4, 3.4, 2.8 | 0.64, 0.58, 0.57 | 21, 9, 7 | 1.7, 1.6, 1.5 |
| | Suspecting a whole site | 5.6, 4.3, 4.2 | 0.89, 0.56, 0.57 | 28, 24, 24 | 3.2, 2.6, 1.5 |
| | Avoidance until a node has caught up | 5.9, 10.7, 2.9 | 0.97, 0.71, 0.56 | 28, 68, 8 | 2.0, 6.3, 1.4 |

Two runs without rounds in one site had one violation each: a message was still unread when the drain's 12 s ended. That build is slower than the old one, for a reason that was not isolated.
So a network whose P needs several distant sites may have become slower.

With each node limited to 100 Mbit/s, 800 members and one worker in each site, rounds took 1.2 s and 12% of the submissions were refused, although only one round was skipped. The sites did not
take turns at that delay. Whether they should have is open: the one comparison ran on a saturated machine.

## One package for these rules

The failure detector, the overload and site rules and the outlier classifier moved to `internal/base/health`, where they have no clock or socket. Seven moving averages became
one type, and the client's lost one of its three decay rules. Overload now lengthens every suspicion timeout by what the slow peers show: before, it only paused the background probes.
The member's watchdog, the overdue timeout of a task and the entry's eviction keep their own timeouts, because each waits for something other than a probe.

A link that is slow from a node's start looks like distance. The peer now reports its least round trip to the node's site, and the excess counts as a lag.
With one node of an operator in each site, there is nothing to compare with.
