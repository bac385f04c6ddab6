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
