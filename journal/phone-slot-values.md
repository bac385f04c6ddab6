# Values instead of priorities for a phone's slots

## Problem

At the busiest phones of the full-size alert, posts waited for 203 s, and [three scripts showed starvation](bugs/busy-phone-starves-reads.md). The scheduler had strict classes, and three exceptions that each fixed one earlier case: a turn for starved posts, every eighth page by wait, and fuller pages first if the next write slot was idle.
The slots may not depend on the load (I10), and the month's bytes may not rise. So only the choice of their content could change.

## The limit

Two seconds have a page and two write slots. The write slot beside a full page cannot read, but it can write. So an own text is free beside three posts, and costs a read anywhere else. The old scheduler gave that page to a single direct text.

A throwaway model ran 12 of the 24 slices of `workloads/full-alert.toml` (seed 90417, 250 s), with all phones' queues and the measured delays of the servers. It has no backlogs and no faults.
With the old rules, it gave a p50 of 3.7 s, a p99 of 7.9 s, and previews of 10 and 42 s. The real run had 3.8, 8.7, 9.7 and 48. It understates the longest wait, because it omits newest-first reading.

For the phone with the longest wait in each slice, an integer program (HiGHS) then found the least deadline that any schedule meets. That schedule knows all arrivals, has no downloads, and reads beside every page of two records.

| Longest wait for a slot, s | The 12 slices | Median |
| --- | --- | --- |
| The best schedule | 5, 5, 5, 5, 5, 6, 6, 7, 9, 9, 10, 16 | 6 |
| Values, with downloads | 9 to 26.5 | 14 |
| The old rules, whose downloads starve | Up to 100 | 18 |

So no schedule meets 15 s at every phone, and the values are within 1.2 to 2.9 times the bound.

## Options

[Conversations](../docs/conversations.md#turns) has the mechanism. Each row changes one part of it. A cell has the median of the slices, and then the worst.

| Version | Send to read p95; p99, s | Longest wait, s | Preview p95, s |
| --- | --- | --- | --- |
| The old rules | 5.4; 7.9 (20) | 18 (100) | 42 (177) |
| **Values** | **5.7; 7.9 (14)** | **14 (26)** | **23 (85)** |
| The page is chosen without the write slot beside it | 5.9; 8.4 (15) | 14.5 (24) | 21 (81) |
| A write slot does not prefer single records | 5.7; 8.0 (14) | 13.5 (27) | 23 (85) |
| An own text always takes the write slot | 5.7; 7.9 (15) | 14 (40) | 24 (92) |
| Downloads get only idle pages | 5.4; 7.1 (13) | 12 (23) | 42 (174) |
| The wait is the record's age. Rejected: a flood would delay other chats by its backlog | 5.7; 7.9 (14) | 13.5 (24) | 23 (87) |
| A frame without a page also plans the next. Not built, for so small a gain | 5.7; 7.9 (14) | 13 (24) | 20 (70) |
| A write slot reads beside a page of two records. Not built: a third may have arrived, and spoils both replies | 5.6; 7.6 (14) | 12.5 (24) | 21 (70) |
| Readers with unlimited slots, as a bound | 4.7; 5.7 (6) | 7 (21) | |

The order of the texts gains 0.8 s of the p99, and the previews spend it. The weights were tuned on these slices, and doubling one changed the p99 by under 10%.

The real client then ran random loads in its simulation, 16 of 400 s for each row. Each load fills a share of a valid schedule that has no wait over 4 s. A cell has the p99, and the longest wait.

| Share of the slots | The old rules | Values | Without the value of further pages, and with earlier weights |
| --- | --- | --- | --- |
| 85% | 91; 439 s | 7; 12 s | 7; 12 s |
| 85%, and a photo | 93; 439 s | 7; 16 s | 8; 19 s |
| 100% | 371; 514 s | 24; 53 s | 31; 134 s |
| 100%, and a photo | 370; 514 s | 40; 146 s | 146; 357 s |

## What failed

- **The wait alone.** A chat that needs nearly every page has each turn, so its wait stays short, and the others never batch their records. Counting its further pages as a wait fixed that: see the last column.
- **Flows without work.** The first version relied on any flow for the write slot beside a partial page. An idle one's value grew for ever, and the download still starved. Only known records count now, and a write is started before the page is chosen.
- **A low value for own texts and reports.** With a growth of 8, a real overloaded phone's own text waited up to 33 s, and a verdict 19 s. With 16 and 32 those are 16 and 7 s, at no cost in the model.
- **Votes with a download's value** doubled the time of a small catch-up.
- **The benchmark measured another scheduler.** Its downloads used the session's idle slots, and not the client's flow. They now reserve their turns in the client.
- Two more [regressions](bugs/busy-phone-starves-reads.md) concerned backlogs.

## On real processes

These compare fe7083a0 with the same commit and the values, before the two regressions were fixed. Links had 90 ms and 0.5% loss. Arrows go from old to new.

**Overloaded phones.** This is `workloads/full-alert.toml` with 220 phones at 70 deliveries/s for 150 s, which is four times the alert's mean load. Each pair ran side by side once, on a busy machine. Every message was read. Some photos outlasted a drain of 200 s in both versions.

| Seed | Between phones: p50; p99; maximum, s | Own text's wait p99, s | Open to current p99, s | Preview p50, s | Verdict p95, s |
| --- | --- | --- | --- | --- | --- |
| 5101 | 2.3 to **3.0**; 74 to 18; 149 to 30 | 5.0 to **7.6** | 162 to 53 | 30 to 15 | 5.9 to 5.1 |
| 5102 | 2.2 to **2.5**; 30 to 14; 133 to 30 | 4.1 to **5.8** | 2.7 to **3.4** | 16 to 10 | 6.0 to 5.1 |

With both fixes, seed 5102 had 2.5, 14 and 25 s between phones. Its opens' p99 was **4.4 s**, which is the second slowest of 196, and the slowest took 5.3 s against 6.0. We did not trace those.

**The usual load.** The versions alternated three times on an otherwise idle 32-core AMD EPYC VM, with phases of 60 to 65 s. The drain of 10 s was too short for the photos, and for the last 8 messages of one backlog, which showed the first regression.

| Workload | Send to read p50; p99, s | Preview p50; p95, s |
| --- | --- | --- |
| The alert with 2,200 phones, seed 6303 | 1.88 to 2.01, then 1.90 to 1.93; 4.3 to 4.4, then 4.3 to 4.5 | 8.0, then 7.6; 15 to 17, then 11 |
| `phones.toml` with photos, between phones, seed 6301 | 1.78 to 1.95, then 1.73 to 1.81; 3.5 to 3.7, then **3.6 to 3.9** | 7.0 to 7.6, then 7.6; 10 to 16, then 9 to 16 |
| The same, seed 6302 | 1.73 to 1.92, then 1.78 to 1.85; 3.9 to 4.1, then 3.4 to 3.7 | 7.1 to 7.6, then 7.0 to 7.6; 11 to 13, then 8 to 10 |
| 600 members on `normal`, seed 6304 | 0.51 to 0.62, then 0.50 to 0.51; 2.0 to 2.1, then 2.0 | |

**The whole of `phones.toml`,** with 600 phones, photos and the web app's framing. Each pair ran side by side once, on a busy machine, without a violation.

| Seed | Between phones p99, s | The slowest delivery, s | Open to current p95, s | A week's backlog, s | Preview p95, s | `monthly_mb` |
| --- | --- | --- | --- | --- | --- | --- |
| 5201 | 4.9 to **5.1** | 40 to 13 | 3.1 to 3.3 | 15.9 to 13.8 | 16 to 16 | 488 to 489 |
| 5202 | 3.9 to **4.5** | 10 to 9 | 2.7 to 2.7 | 13.3 to 13.0 | 12 to 10 | 483 to 483 |
| 5203 | 4.5 to **6.0** | 53 to 9 | 2.7 to 2.7 | 13.4 to 13.8 | 19 to 13 | 486 to 485 |

That p99 is of direct texts only, which used to precede every post and preview.

## What stands in the way

| Target at full size | Bound | Why |
| --- | --- | --- |
| Send to read p99, 5 s | 5.7 s, with unlimited reads | The servers' passes, texts of three records, and the senders' own queues. Only shorter passes or more slots lower it |
| A preview's p50, 7 s | About 8.6 s | 12 kB are four pages, 2 s apart: 1 s of waiting, 6 s, and a pass of 1.6 s. A preview of at most 9,216 bytes would take 2 s less |
| A verdict, 5 s | About 5 s in the median | Two fragments, three rounds, and a probe's pass. An idle phone has no queue for these |
| The longest wait, 15 s | None above the slots' capacity | A phone with 1.1 posts and 0.6 texts from different contacts in, and 0.7 out, needs 1.7 slots a second, and has 1.5 |

A verdict's probe now takes a write slot, because a page of a large network is as of two rounds earlier, and can miss it. That saves a second probe of 2 s (computed). One machine does not show it.
