# What the fixes since the second release cost on the main path

`hush-bench run workloads/baseline.toml` ran on an idle machine with 32 cores, three times each on 242e042 and 16d2492, alternately. No run had a violation.

| Median (range) | 242e042 | 16d2492 |
| --- | --- | --- |
| Send to read, p50, ms | 526 (519 to 530) | 527 (524 to 536) |
| Send to read, p99, ms | 2,658 (2,650 to 2,667) | 2,634 (2,625 to 2,636) |
| Server CPU for each onion, µs | 1,278 (1,182 to 1,303) | 1,269 (1,185 to 1,283) |
| Generator CPU for each onion, µs | 331 (296 to 331) | 347 (321 to 355) |
| Foreground client, MB an hour | 60.8 (60.3 to 62.5) | 61.8 (60.4 to 61.9) |

The generator, which runs the clients, used 5 to 8% more CPU time in each pair of runs. No other cost exceeds the variation between runs. The workload has no faults, no groups and two reports a second, so it does not measure the cost of a recovery or of a report flood.
