# The slowest deliveries and opens of phones

## Problem

With seeds 637 to 639 of `workloads/phones.toml`, the p99 between phones was [11.9, 54 and 9.7 s](phone-read-capacity.md#the-whole-workload), against a target of 4. Nobody had traced those deliveries.
We logged each phone's pending mailboxes, slots and replies for seed 637, and joined the histories of seeds 637 and 638 with the opens. Both ran at commit e8a0e08a, on a busy machine.

## Where the time goes

| Deliveries between phones that took over 4 s | Seed 637 | Seed 638 |
| --- | --- | --- |
| The recipient was reading a backlog | 19 | 23 |
| The recipient's slots were busy with other new records, or its own texts | 20 | 1 |
| The sender's other texts took its write slots | 8 | 16 |
| Two or three records, a repeated write, or a slow round | 4 | 10 |
| **Sum, of about 1,170** | **51** | **50** |

The slowest 20 of each seed had one or two recipients. None waited in the servers, and we found no error of the measuring tool.

Seed 638 is one phone. It opens for 27 s with 78 waiting messages, gets 60 more, and sends 19, nearly all in 18 s. Its own texts take almost every write slot, which leaves one mailbox in 2 s, for about 20 contacts' texts.
What it has not read at its close waits for its next open, 40 s later. **So 54 s is a queue of over 10 s, plus that gap.**

## Causes, and their fixes

| Cause | Fix |
| --- | --- |
| During a catch-up, a chat's newest record was urgent, and was read with the page that ends there. One new post so took a whole page, and fetched two known records again. That page was full, so the write slot beside it could not read. A phone with 387 waiting records and a message a second left its backlog nearly unchanged for 45 s, while direct texts waited 10 s | A new record is a flow of its own, with its usual priority. It is read from its own index, by a write slot or a partial page. The backlog has the last priority |
| A fuller page overtook direct texts, even if no write slot was free for them | It overtakes only what the next write slot can read |
| Hints that followed a digest raised the expected size of a mailbox whose size was unknown, and the first wave read the guessed indexes. Those overlapped the pages from the end, and split the backlog into partial pages. They also named the cursor, which no read of a backlog may do | Such hints select further pages from the end |
| The first wave's spare pages were divided evenly, although a group has more records than a contact | A group gets two turns |

The number, sizes and times of the slots are unchanged (I10).

## Options

A throwaway test replayed the plan of each seed's 26 busiest phones against the real client, in its simulation, with the frames and waves of `low`. It has no packet loss, and omits the other phones, so its figures are lower than a network's.
We tuned on seeds 634 to 641. These are the sums of 16 others, 642 to 657.

| Version | Between phones: over 4 s; over 10 s | All deliveries: over 10 s; over 30 s | Opens over 10 s |
| --- | --- | --- | --- |
| e8a0e08a | 343; 138 | 634; 255 | 90 |
| Only the pages for hints | 344; 138 | 630; 254 | 90 |
| And the new flows and their order | 174; 31 | 468; 177 | 89 |
| And two turns for a group | 167; 31 | 476; 195 | 83 |
| **And a contact's text is not urgent** (c2afaec8) | **199; 45** | **446; 148** | **82** |

The last step costs direct texts some time. Without it, a contact who sent two texts a second took every slot of a catch-up, and no post was read.
On the tuning seeds, new flows with the fullest page always first gave 172 deliveries over 4 s, against 159 before and 79 with the limit on overtaking. So both changes are needed.

The same replay of commit 3571d2f1 had a p99 of 7.1, 12.2 and 3.8 s on seeds 637 to 639, and that of e8a0e08a 8.4, 17.4 and 4.1 s. **So the tail came mostly with the seeds,** and the ranking of pages added a little.

## Results

These are of whole networks, with [the first command for phones](../docs/performance.md#phones), on an otherwise idle 32-core AMD EPYC VM without AVX-512 IFMA. The three seeds ran at once, and **each commit ran only once**.
The host withheld more CPU time from the first (165 s against 6), but its figures agree with the earlier runs. No run had a violation.

| Seed | Phone to phone p99, s | Its maximum, s | Send to read p99 of all; maximum, s | Open to current p99, s | `monthly_mb` |
| --- | --- | --- | --- | --- | --- |
| 637 | 11.1 to 4.6 | 14.6 to 8.2 | 4.35 to 3.42; 104 to 22 | 6.4 to 4.2 | 433 to 434 |
| 638 | 54.0 to 13.6 | 67.0 to 57.1 | 3.24 to 3.19; 148 to 139 | 9.5 to 8.1 | 439 to 439 |
| 639 | 6.7 to 4.3 | 52.2 to 6.4 | 3.46 to 3.47; 107 to 100 | 12.7 to 9.1 | 438 to 439 |

We first alternated the commits three times with six seeds at once, of which three were new each time. **That saturated the machine:** nearly every index was late, and the median was 4 to 6 s. The last pair's loads differed too much to compare.
In the other 12 pairs, the p99 between phones fell in all, from 7.2 to 76 s to 7.0 to 29 s. That of an open was worse in six. In the first six, the newest texts after a week took 12 to 23 s against 7 to 10 s, and in the next six 6 to 12 s against 5 to 9 s. We did not trace that, and the runs above do not show it.
Eight of those 36 runs ended their drain with unread messages, five of them before the change.

### New seeds

We then alternated e8a0e08a and bde9380b three times, with three untuned seeds at once, which used 15 to 16 of 32 cores on average. The later commit also has fixes of groups, files and servers. These are the ranges of the three runs.

| Seed | Phone to phone p99, s | Open to current p95, s | Its p99, s | `monthly_mb` | Unread after a drain of 60 s |
| --- | --- | --- | --- | --- | --- |
| 811, before | 4.7 to 4.9 | 2.5 to 2.6 | 4.2 to 4.9 | 433 | 0 |
| 811, after | 4.4 | 2.5 | 3.4 to 4.2 | 433 | 0 |
| 812, before | 7.7 to 10.9 | 2.6 | 4.4 to 5.1 | 442 to 445 | **215 to 222** |
| 812, after | 4.1 to 4.3 | 2.5 to 2.6 | 3.5 to 4.1 | 442 to 443 | **186 to 200** |
| 813, before | 3.5 to 4.0 | 2.6 to 2.7 | 4.1 to 4.8 | 444 to 445 | 0 |
| 813, after | 3.6 to 3.7 | 2.5 to 2.6 | 3.9 to 4.1 | 444 to 445 | 0 |

After a week, the newest texts took 3.3 to 4.5 s before and 3.0 to 4.3 s after, so the saturated runs' slowdown did not recur. The slowest open of every run took at least 99 s, or never became current.

**All six runs of seed 812 failed their check,** with only `unread_message`. With the workload's own drain of 5 minutes, at f9ab0fe6, it had no violation: the drain read 2 messages a second, which is one phone's rate, and ended after about 165 s.

## What remains

- **Between phones,** texts of three records put the p99's bound at about 3.6 s, so a few queued texts exceed 4 s. A phone that sends and receives over 1.5 texts a second, in different chats, exceeds its slots in any order.
- **Opens.** The four opens after a week always exceed 10 s, so the p99 allows only five more. In the 16 seeds, 44 other opens would exceed it even if no slot were wasted and nothing new arrived, because a catch-up may not grow with the backlog (I10). The replay has 82, and its p99 misses the target on seven seeds. These results therefore depend on the seed.
- **A wave that is not ready drops its round's regular read slot too.** That happens only while the first indexes or the previous pages are late, when the page has little to read, so we left it.

## The violations of the short runs

Seed 2, with a phase of 60 s and a drain of 20 s, [had 15 to 27 violations](phone-read-capacity.md#more-records-from-the-same-slots). We repeated it, and got 15, all `unread_message`. One phone opened at 23 s with 374 waiting records and 104 pages, and was still reading when the drain ended.
The drain does not boost an open that is being timed. So the messages were late, and the drain too short for them. After the change, on a saturated machine, 8 were left.
