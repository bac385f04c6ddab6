# Live reads under load

## Problem

With 25,000 members, 2,000 deliveries/s and 500 reports/s on 108 VMs (21 three-core fronts, 12 two-core workers a hop, tunnels of about 100 MB/s that share the cores):

| Live reads | Result |
| --- | --- |
| Off | Close to decision 0.40 s, 0.3% refused, no hedges |
| On | Close to offer 1.3 to 1.6 s, 22 to 35% refused, skipped rounds, send-to-read p99 8 to 20 s |

Shares took 380 to 420 ms, although workers used 0.75 of 2 cores. Every front asked for all its shares at the same instant, so about 9 MB queued on each worker's link
in each round. Workers of hops 2 and 3 became outliers (a response lag of 30 to 200 ms, against 2 to 5 ms), which moved tasks and shares, missed caches, and mixed old rounds again.
On one saturated 32-core machine, verdicts fell from about 1,000/s to 170/s.

## Options

| Option | Verdict |
| --- | --- |
| A 128 KB send buffer | Measured. The hedges ended, but each of hop 4's stages took 200 to 300 ms |
| A fixed number of requests in flight | Not built. The rate would depend on the round trip between operators |
| Exempting share traffic from outlier detection | Not built. The lag is real, and rounds wait in the same queue |
| Shedding when the governor throttles | Not built. Members have lost slots by then |
| Pacing at the front, and shedding by delay | Chosen. The front is the only source of share traffic, so one controller covers all three links |

Pacing adds up to 200 ms to a large front's answers, and 100 ms on average. The round delay is taken at the offer, which either kind of segment triggers, so the mailbox tier cannot make one chosen front shed.

A first version let the base delay rise whenever the period was 8. In the model test, it absorbed the load's own delay, and returned to a congested rate. The base now rises only while that delay prevents recovery.

## Measurements

`hush-bench` with 1,000 members, 80 deliveries/s, 20 reports/s, 3 fronts, 3 workers a hop, and emulated links of 150 Mbit/s and 3 ms. Each run had 25 s.
The 32-core machine was shared and overloaded, and its load varied more than the builds differ. **These runs do not establish the gain.**

| Build | Load average | Refused | Skipped rounds | Close to offer p50 | Send to read p99 |
| --- | --- | --- | --- | --- | --- |
| Before | 243 | 77% | 10 | 2.2 s | 24 s |
| Before | 268 | 24% | Not recorded | 1.2 s | 5.5 s |
| After | 122 | 0.2% | 0 | 0.47 s | 2.8 s |
| After | 236 | 0.2% | 0 | 0.54 s | 3.0 s |
| After | 375 | 90% | 9 | 3.1 s | Unfinished |

At load averages of 600 to 1,000, two runs before and one after refused 91 to 99%.

The limits above were relative to the least delay. On real machines they shed far too early, and are now fixed: see [quarter-burst](quarter-burst.md).
