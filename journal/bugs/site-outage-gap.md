# `TestScripts/sites` sometimes had a gap of 3 to 11 s (reproduced only by a lack of CPU)

**Symptom.** In some full runs of the checks, the longest gap in delivery around a site's outage exceeded the test's limit of 3 s. Those runs' logs are gone.

**Runs.** The test's workload, on a shared 32-core VM whose load average was 4 to 120. The network needs about 0.8 cores. Runs of 138 s had eight outages, at different phases of a round.

| Condition | Outages | Longest gap of a run, s |
| --- | --- | --- |
| Any core | 33 | 0.9 to 1.4 |
| Any core, in runs of 138 s | 48 | 1.1 to 1.3 |
| The same with 0.5% and with 2% packet loss | 32; 16 | 1.0 to 1.5; 1.4 and 2.7 |
| The same with a random node paused for 0.1 to 0.6 s, 1.5 or 3 times a second | 32 | 1.7 to 2.6 |
| Two cores | 29 | 0.9 to 1.5 |
| Two cores for two networks, beside other work | 37 | 1.1 to 3.4 |
| One core | 16 | 2.8 and 3.1 |
| One core for two networks | 2 | 7.7, and no delivery at all |
| The other network on that core, **without an outage** | 0 | 4.4, and no delivery at all |

The last two rows left messages unfinished after the drain. No other run had a violation.

**Results.**
- The gap exceeded the limit only where the network had a core or less, and with half a core it did so without any fault. Rounds then reach their timeout of 10 s, which fits the reported maximum.
- The commit that bounded request memory was suspected. Every run included it, so it causes no such gap by itself at this rate.
- A wrong guess: that a rare phase of the outage leaves a round stuck until its timeout. None of the runs of 138 s aborted a round.
- No `fdatasync` of a probe took over 0.3 s here, so a stalled disk was neither seen nor excluded.

**Open.** It is not shown that the failed runs lacked CPU. It is plausible: a test's cluster slots exclude other networks, but not the client's simulations, which use every core. No fault of the system was found, and none was fixed.
If it recurs, keep the run's directory, and compare the `CORES` column of its summary with 0.8.

## It recurred, on saturated cores

Two runs of all tests failed with it, at load averages of 150 and over 200 on 32 cores. The second had a gap of 3.0 s. Long after the site had returned, its rounds still took 0.76 s in the median, and a receipt's p95 was 0.95 s.
The same code then had gaps of 1.1, 1.2 and 1.4 s at a load average of 80, and `TestSiteOutageDelaysTextsByAboutOneSecond`, which has virtual time, passed in both runs.

The slots had promised the script 2 cores, but the other networks, with their browsers and set-ups, took far more than their slots. The script now takes every slot.
Its limit, workload, fault and seed are unchanged. **This changes the conditions of the test, and nothing in the system:** a network without a core still misses the limit.
