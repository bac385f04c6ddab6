# Send to read on `low`

## Problem

With a write slot and a page in one frame every 1.5 s, a text between two phones took 2.3 s in the median and 7 to 8 s at the p99. The targets are 2 s and 4 s, within about 16 MB an hour.
All runs here are of `workloads/phones.toml`, shortened, on a shared 32-core AMD EPYC VM. [Performance](../docs/performance.md#phones) has the current figures.

## Stages and roofline

Rounds close every 0.5 s. With frames `T` apart, these are the means for one record, from the history's `send`, `attempt` and `read` events.

| Stage | Bound | Measured, T = 1.5 s | Measured, T = 1 s |
| --- | --- | --- | --- |
| Wait for a write slot | T / 2 | 0.80 s | 0.53 s |
| From that slot to the reader's index | The send lead (0.18 s), the forward pass (0.1), and the link (0.045) | 0.55 s | 0.35 s |
| Wait for a slot that can read | The reader's next frame is 1 to T / 0.5 rounds later: 0.67 or 0.42 s | 0.61 s | 0.46 s |
| From that slot to the display | As the second row | 0.36 s | 0.37 s |
| **Sum** | **2.07 s, or 1.57 s** | **2.32 s** | **1.71 s** |

So no tuning of a 1.5 s frame could reach a median of 2 s with real servers. Each further record adds `T`, and so does a packet that is lost on its way to the entry, which 0.5% are.

Of the 12 deliveries over 4 s in a run with 196, seven began within 6 s of one side's opening, two had two records, one was refused, and two queued at either end.
Another run had 32 of 264: 11 queued at a busy reader, 9 had several records, 5 waited for the sender's slot, 5 followed an open, and 2 were refused.
We had also suspected author proofs and log entries. By the code, a proof shares its text's record, and only a run's first log entry precedes a text.

## Where the bytes go

| Part | Bytes |
| --- | --- |
| A write slot, its receipt and its short reply | 985 + 130 + 583 |
| The same with a whole reply, which can hold one record | 472 more |
| A read slot and its page of three records | 289 + 3,121 |
| A round's index | About 160 |
| IP, TCP and TLS | 52 for each packet, and 22 for each write |

The page was half of all bytes, and is nearly always empty. A write slot is idle in 99 frames of 100, and already crosses the chain with a whole reply, which only the entry cuts.
So the cheapest read is an idle write slot: it costs a seventh of a page, and no onion.

## Schedules

Each was built, and ran once with 500 phones and the same 264 deliveries, at a load average of 30 to 58. These runs precede the compression and the shorter index. Their p99 is the third slowest delivery, so it is mostly noise.

| Write slot | Page | Write slots that read | p50 | p95 | p99 | MB an hour | A 150 KB file, computed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.5 s | 1.5 s, in the same frame | None | 2.54 s | 5.1 s | 8.0 s | 15.9 | 74 s |
| 1.5 s | 1.5 s, a round later | All | 2.00 s | 4.1 s | 7.3 s | 17.9 | 74 s |
| 1 s | In two frames of three | Those without a page | 1.71 s | 4.1 s | 7.4 s | 19.1 | 74 s |
| **1 s** | **In every second frame** | **Those without a page** | **1.82 s** | **3.8 s** | **5.9 s** | **17.5** | **98 s** |

The second has the same onions as the first, but its texts of two records took 3.9 s on average. The third keeps the download's target of 75 s, and costs 32 MB more in a month.
The fourth reads as many records a second as the first, and from 1.5 times as many mailboxes. It costs:

- **Downloads.** Only a page can hold a file's bytes, so a photo takes 98 s instead of 74, and a preview 7.4 s instead of 5.6. That misses the target of 75 s.
  If idle write slots could read a piece of a file, it would be met exactly. But a round's replies would then wait for the chunk store, which commits before it calls a chunk absent, and a timeout would break I5.
- **Servers.** An online phone sends 1 write and 0.5 read onions a second, instead of 0.67 of each. The hops move 5% more bytes. A write costs about 1.5 reads, so the CPU rises by a fifth (computed).
- **Privacy.** While a phone reads one mailbox in every frame, the exit sees a gap where that phone writes, as it does for a member in the background. In return, a write's round narrows its author to a half of the phones instead of a third.
  A write slot never reads a backlog from its start, which would link the member's opens: it waits for a page to give the mailbox's size, and then counts back.

The commit "Select the compared slot schedules with environment variables" has all four.

## Compression

A text of over 200 bytes is compressed with DEFLATE if that shortens it.

| Text | Records before | Prose (the GPL's text) | The benchmark's random text |
| --- | --- | --- | --- |
| 600 bytes | 2 | 290 to 330 bytes: 1 record | 436 bytes: 2 records |
| 1,500 bytes | 4 | 650 to 720 bytes: 2 records | 1,020 bytes: 3 records |

The benchmark's texts are unchanged, so its figures understate the gain. Huffman coding alone was worse for both kinds.
The input is one text of one author, so there is no chosen input beside a secret. The exit sees only the number of records, which now depends on the text's redundancy as well as its length.
The ratio is at most 4. Otherwise a flooder could make a recipient store 8 KB for each record, and a report of it would take 17. A text that would exceed that ratio, such as one repeated letter, is sent as it is. Padding its stream would be better.

## Smaller changes

| Change | Gain |
| --- | --- |
| A receipt omits its root, which the member computes | 41 bytes a frame, or 0.15 MB an hour. An answer without a page then has about 1,390 bytes, and is one packet |
| In a write slot, a text's read and a verdict's probe precede bulk writes | A report's five writes of its copy no longer delay its verdict by a frame (not measured by itself) |

## Results

The schedule and the compression, against the same commit without them. Each pair ran at once, for 100 s with 1,000 phones, at a load average of 105 to 180.

| Seed | p50 | p95 | p99 | `monthly_mb` |
| --- | --- | --- | --- | --- |
| 11 | 2.50 to 1.90 s | 4.8 to 3.2 s | 7.5 to 4.3 s | 431 to 458 |
| 12 | 2.45 to 1.88 s | 4.3 to 3.3 s | 7.3 to 4.2 s | 407 to 436 |
| 13 | 2.44 to 1.87 s | 4.9 to 3.6 s | 28.9 to 4.9 s | 444 to 473 |

With 200 phones who report half of what they receive, the verdict fell from 6.0 to 4.0 s in the median, and from 13.5 to 6.1 s at p95. A quiet phone's packets add up to 16.1 MB an hour, and a busy network's hints add about 1.

The whole workload has a longer tail: a p99 of 7.6, 4.2 and 21 s with seeds 1 to 3, at 447 to 451 MB. In each run, one recipient has a third to two thirds of the deliveries over 4 s.

- **The busiest phones.** One received 1.0 messages a second in many mailboxes, and sent 0.44. Its own writes left it 0.78 reads a second, each of one mailbox. Another's backlog exceeded its catch-up, and new texts took turns with it for 30 s.
- **Starvation, which is fixed.** During a catch-up each group's newest post is urgent, so busy groups took every page from a contact's new text. That text is now urgent too. Seed 1 only went from 8.0 to 7.6 s, so capacity is the larger cause.
- **Three records.** One text in a hundred takes 3.7 to 3.9 s on average, against a bound of 3.6. So the p99 cannot be much below 4 s.

## What failed

In the phones' workload, an answer exceeds a whole number of packets by 70 to 170 bytes, which costs a packet and its acknowledgement. So the entry kept a round's index back from its answer, and sent it with the next index.
On paper that saves 0.37 MB an hour. The same 626 opens took 161.9 MB without it and 162.0 MB with it, at a load average of about 165. Presumably the next index was often too late, and the postponed one then took a packet of its own.
A large network's index is as late, so it is reverted. The commit "Send a phone's index with the next round's, not with its answers" has it.

## Not built

| Option | Computed | Why not |
| --- | --- | --- |
| No reply in a frame that has a page, and a query if the slot was real | 1.05 MB an hour less | Half of the writes would be `delivered` 1 to 2 s later, and a steady sender would spend its pages on queries. It is the largest saving that is left |
| A page in every third second, and a whole reply in every frame | 1.2 MB an hour less, with the same latency | A photo would take 147 s |
| Pages of 2 records in every frame | 18 MB an hour | Half as many onions again in both classes |
| The other round's index only with the next answer | 0.4 MB an hour less | It adds 1 s to half of the deliveries |
| A narrower spread of the sends within a round | 45 ms for half the spread | The entry's admission would peak twice as high |
| Reading an active chat before its index arrives | Up to 0.5 s | The exit would see for how long its reader stays online |
