# What the fixes since the second release cost on the main path

`hush-bench run workloads/baseline.toml` ran on an idle machine with 32 cores, three times each on 242e042 and d2ed508, alternately. No run had a violation.

| Median (range) | 242e042 | d2ed508 |
| --- | --- | --- |
| Send to read, p50, ms | 523 (519 to 535) | 522 (521 to 523) |
| Send to read, p99, ms | 2,644 (2,626 to 2,647) | 2,647 (2,633 to 2,681) |
| Server CPU for each onion, µs | 1,249 (1,217 to 1,300) | 1,231 (1,221 to 1,266) |
| Foreground client, MB an hour | 61.1 (60.8 to 61.3) | 60.9 (60.6 to 61.3) |

No difference exceeds the variation between runs. The workload has no faults, no groups and two reports a second, so it does not measure the cost of a recovery or of a report flood.
