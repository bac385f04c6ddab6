# Busy meetings on `normal`

## Problem

A member on `normal` should keep a p99 of 2.5 s with 12 posts a second among its groups. `workloads/busy-member.toml` had 9.8 s, on idle servers, and `workloads/large-meetings.toml` 3.2 s.
In the first, a row waited 2.0 s in the median from its offer to its answer, and every other stage was as in a quiet network.

## Roofline

A round has 4 live slots and a page of 3 records, so a member can read 14 records a second. The workload offers about 13, with its longer texts. At that utilization the queue is the latency, and every wasted record counts.

## Cause

The rule for sharing the work dated from replies of one record.

1. A claim took one row from live reads, and the page brought three records. Live reads then queried the other two as well.
2. The page went to the first mailbox with a row beyond the next query, even if that mailbox had only one.

## Options

The mix now reads the mailbox that fills its page, from its oldest waiting row, and live reads leave out that whole page. As before, it reads nothing while the next query can take every row.

| Change | `busy-member` p99, seeds 1 and 2 | MB an hour |
| --- | --- | --- |
| None | 9.8 s, with seed 1 | 77.0 |
| Whole pages | 2.56 and 2.81 s, at a load average of up to 127 | 77.1 |
| Whole pages, and an idle write slot reads too, as on [`low`](phone-latency.md) | 2.73 and 2.73 s, at the same time | 80.2 |

The write slot adds 2 records a second on paper, and we expected it to be needed. But on `normal` its reply waits for the next receipt, so its record arrives last, and holds up the later ones of its mailbox.

`BenchmarkQueueing` in `internal/client/liverows` compared the finer choices, for four groups with 12 posts a second in all. The last column is the exit's view of a group with 5 posts a second.

| Rule | Mean wait | Waits of 1.5 s or more | Pages for each 100 posts, at 5 a second |
| --- | --- | --- | --- |
| The fullest mailbox | 0.70 s | 7.4% | 0.11 |
| **The fullest one whose rows the index has announced** | **0.67 s** | **6.3%** | **0.11** |
| The same, from 3 waiting rows instead of 5 | 0.62 s | 5.6% | 0.76 |
| From 1 waiting row, with an index that is never delayed | 0.41 s | 2.5% | 4.3 |

Earlier help buys little, because the tail is that of the capacity, and each page shows the exit a group's address.
Three live slots instead of four would save 8.5 MB an hour, but leave a capacity of 12 records a second.

## Results

These are all later runs, as the p99 of send to read. Other work shared the machine. "Before" has neither whole pages nor compression.

| Workload | Seed | Load average | Before | After |
| --- | --- | --- | --- | --- |
| `busy-member` | 1; 2; 7 | 40 to 85 | | 2.13; 2.43; 2.13 s |
| | 5 | 69 to 110 | 4.36 s | 2.33 s |
| | 6, which drew 13.4 posts a second | Up to 280 | | 3.00 s |
| `large-meetings` | 5; 7 | 40 to 85 | 3.16 s, with seed 5 | 2.63; 2.33 s |
| | 5 | 69 to 110, with 5 threads for each process | 5.2 s | 5.8 s |
| | 6 | Up to 280 | | 3.44 s |
| `large-group` at 12 posts a second | 5; 6 | 40 to 48; about 115 | | 2.30; 2.25 s |
| | 5 | About 108, with 5 threads for each process | 48 s | 49 s |
| `busy-inbox` | Its own | About 50 | 3.63 s | 2.28 s |
| `simultaneous-answers` | Its own | About 50 | 3.13 s | 3.15 s |

The generator alone needs almost 5 cores for `large-group` at that rate, so the runs with 5 threads measure the machine.
`large-meetings` is at its roofline: a member of two groups gets 24 posts at once, and one of three gets 36. At 7 records a round, the last waits 1.5 or 2.5 s beyond the usual latency.
