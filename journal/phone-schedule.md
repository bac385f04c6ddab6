# The slot schedule of phones

## Problem

Every slot was a write-class onion, and coming online cost 192 of them plus a credit of up to 4,096. On `workloads/phones.toml`, an open cost 1.5 MB, and the mean member's month about 2 GB against a target of 450 MB.
The cover shared a submission with the member's message, so [a storm refused messages](bugs/storm-refuses-messages.md). [Performance](../docs/performance.md#phones) has the figures before and after.

## Measuring an absence in a run of minutes

| Option | Result |
| --- | --- |
| Speed up all traffic, so that a short gap holds a night's messages | Rejected on paper: a week in 200 s is 5 messages a second for every member, open or not |
| Move the servers' clocks | Skipped rounds have no indexes, and the jump hits every member at once |
| **Foreground members write each absence's backlog during a short gap, and the session is told the absence** | Real records and a catch-up of the right size. The absence's indexes and mailbox periods are missing, which the manual states |

Bytes are counted in the link emulator, for one source address for each open. `TCP_INFO` would miss duplicates, and what the entry sends to a frozen phone.
Two mistakes: with one bucket, the compressed backlogs raised the padding, and the absences' indexes extrapolated to 724 MB a month. With 64 buckets they are 250 MB, as [a day of them](catch-up.md#data-saver) had measured.
And at 10 backlog messages a second, the writers' own queues reached 46 s, so the rate is 6.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| May a write slot read? | Only in the background and in a boost | Elsewhere its reply shrinks from 1,055 to 583 bytes. A page with each background slot computes to 7 MB more a day, over Data saver's 15 |
| Two waves of two thirds and a third? | Waves of at most 40 | 341 onions are 99 kB, which take three round trips from an idle connection's window, and so would miss their round. 40 fit the initial window. 1,200 messages take 7 to 10 s, and once took 50 s on a saturated machine |
| When does the next wave leave? | 100 ms after the previous one's pages arrive | A fixed timer wastes the wave whenever the read pass is slow, which is in an overload. The entry knows when it sent the pages, and their content changes nothing |
| A draft is planned a round ahead. Does a wave wait for that? | No: it is prepared in advance, and dropped if its input is late | On paper this saves 0.5 s for each wave. Deciding at the fill would let the entry locate that instant, which depends on the client's work |
| A refused or failed wave | Its slots are sent again, in halved waves, 600 ms later | Forfeiting them would leave a backlog to 2 records a second after any overload. The write allowance does not suspend reads |
| `normal` after a short absence | 192 more pages in the first 6 s | Each group needs two probes however short the absence, and 500 messages must still take under 10 s |
| One-shot commands | Each boosts for 12 s | It stays online for 10 s, and the longest text has 17 fragments. It does so whatever it has to send |
| The phase | Drawn on coming online, and kept by a failover and an allowance | The old formula moved a throttled member's slots among all rounds. An entry could force new draws by closing connections |

A page is as of an earlier round than its own. We first assumed that only cursors would care. But a report's resend waits for a probe from after a loss, and a page one round too old postponed it by up to an hour.
The scheduler also discards a page that is older than any result that a task has had, so that no mailbox seems to shrink.

## What is missed, and why

These were the misses before digests. [Reading newest first](newest-first.md#what-is-missed-and-why) has the later ones.

- **The month.** Opens and foreground time take about 430 MB, and the absences' indexes 250 MB more. Digests must replace those.
- **Open to current.** Probes take 10 of the smallest catch-up's 12 pages with five groups, so on `low` the channels of changes now yield to all other reads for a minute. A backlog beyond the catch-up is read at 2 records a second, and sets the p99.
  300 posts after a minute's absence took 148 s, against 75 s with the old burst. No schedule can know that, and a boost is the remedy.
  The run of 50 s was not analyzed. A client that is too slow to fill a wave sends cover, and does not get those slots again, because that would depend on its work.
- **Send to read on `low`.** The sender and the reader each wait 0.75 s for a slot on average, and the two passes and the links take about 0.7 s. So the median's bound is about 2.2 s. One text in twenty has further fragments, at 1.5 s each.
  The busiest phones receive more than a page in 1.5 s from different mailboxes, and set the p99.
- **Server CPU for an open.** The runs do not separate it from the idle cost and the foreground members, so the target of a tenth is not shown. The slots of an open fall from about 830 write-class onions to a mean of about 27 pages (computed).
- **`normal`.** Two pages a second add 24.6 MB an hour, and short replies save 3.4. That gives 76.7 MB against a target of 75, without IP headers. The broadcast hints, which are sent twice, are the next saving.
- **Refusals.** With 0.5% loss, about 0.6% of the submissions miss their round, because a lost last packet is retransmitted after the close. On `low` that costs 1.5 s.
