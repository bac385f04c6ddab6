# A phone's read capacity, and its last bytes

## Problem

The slowest 1% of the messages between phones [waited at a phone](where-time-goes.md#what-to-speed-up), and not in the servers. Seeds 1 to 3 of `workloads/phones.toml` had a p99 of 7.6, 4.2 and 21 s, against a target of 4.
The month was 450 MB only without uploads and the web app's framing. With them it was 500. A phone may not get more slots because it is busy (I10), so every gain had to come from the same slots, in fewer bytes.

All runs here are on an otherwise idle 32-core AMD EPYC VM without AVX-512 IFMA. Three networks, with seeds 1 to 3, ran at once, and the two commits alternated three times. [Performance](../docs/performance.md#phones) has the current figures.

## More records from the same slots

In 2 s, a phone has two write slots and one page of three records.

| Change | Problem | Reads in 2 s afterwards |
| --- | --- | --- |
| Before | The page went to the longest waiting contact, usually for one record, and the write slot beside it could not read | 2 mailboxes, and usually 2 records |
| The page goes to the mailbox that fills it best (9f29a3a9) | Single records move to the write slots. The longest waiting flow gets every eighth page, so it is not starved | 2 mailboxes, and up to 4 records |
| The write slot beside a page reads too (a62c9dbc) | Its whole reply would cost 17 MB a month. The entry XORs the last 472 bytes onto the page's end, which is padding unless the page is full | 3 mailboxes, and up to 4 records |

The member can compute the ciphertext of padding, so it separates the two if at most one used those bytes. It therefore reads in that write slot only beside a page that it expects to be partial.
A page that has filled meanwhile spoils both replies, and both are read again. The entry sees the same sizes either way. The exit can see two reads of one phone in a round, as it does in a catch-up.

The measurements of each change alone were lost. These are of 3571d2f1 and b44663ec, which also differ in how reads yield to writes, with a phase of 60 s in which the phones first open within 30 s.

| Seed | Send to read p99 of all deliveries, s | The same from phone to phone, of 329 to 384 | `monthly_mb` |
| --- | --- | --- | --- |
| 1 | 3.35 to 3.56, then 3.05 to 3.38 | 3.4 to 3.7, then 3.1 to 3.8 | 460 to 461, then 460 to 463 |
| 2 | 3.53 to 3.68, then 3.24 to 3.44 | 4.2 to 5.0, then 4.1 to 4.4 | 459 to 461, then 458 to 460 |
| 3 | 4.14 to 4.29, then 3.49 to 3.79 | 3.7 to 4.2, then 3.8 to 4.5 | 445, then 446 |

So the p99 of all deliveries fell by 0.3 to 0.6 s, and that between phones did not change measurably. Every run of seed 2, with either commit, failed the checker with 15 to 27 violations, whose kinds were not printed.
Its drain was cut to 20 s, and one of its opens was never current. Runs of that seed with a drain of 60 s had none.

## What remains of the tail

We listed the deliveries of over 4 s in runs of 110 s, and compared them with the plan.

| Cause | Share of the tail | Bound |
| --- | --- | --- |
| The phase's first seconds | Nearly all deliveries over 5 s | The whole rate of 20 a second starts when only about 25 phones are open, and their activity is lognormal. In six seeds, the busiest gets 11 to 25 messages in the first 5 s. Its slots read 2 a second, so the last of 25 waits at least 7.5 s, less what its catch-up reads |
| Texts of three records, which are 1% of all | Most of those from 4 to 4.8 s | Three write slots and one read: 3.6 s on average |
| A lost packet, in 0.5% of the frames | A few | One more second |

The first is a property of the workload, which we left unchanged. It was identified from the plans of the slowest recipients. The second alone puts the p99's bound at about 3.6 s.

## The whole workload

With the whole phase of 200 s, commit be795d8e had a p99 between phones of 11.9, 54 and 9.7 s on seeds 637 to 639. Before these changes, three seeds that included 637 had 4.5 to 8.9 s.
We suspected `rankFullPagesFirst` (9f29a3a9), because a backlog always fills a page, and so takes seven pages of eight from single new texts.

So we compared commit 838c6f5c with the same commit without that call in `Scheduler.FillRound`, using [the first command for phones](../docs/performance.md#phones). The three seeds ran at once, and the two versions alternated three times. None of the 18 runs had a violation.

| Seed | Ranking | Phone to phone p99 of each run, s | Send to read p99 of all deliveries, s | Open to current p99, s |
| --- | --- | --- | --- | --- |
| 637 | Without | 9.6, 6.5, 10.5 | 4.10 to 4.44 | 4.3 to 8.7 |
| 637 | With | 9.5, 12.6, 9.5 | 4.10 to 4.36 | 5.9 to 8.6 |
| 638 | Without | 52.5, 51.7, 17.8 | 3.34 to 3.41 | 8.2 to 10.8 |
| 638 | With | 56.3, 52.8, 52.8 | 3.23 to 3.33 | 9.4 to 12.0 |
| 639 | Without | 5.9, 5.1, 6.9 | 3.54 to 3.65 | 5.4 to 12.8 |
| 639 | With | 9.8, 5.9, 7.8 | 3.34 to 3.45 | 7.9 to 9.0 |

**The ranking is not the main cause of the tail.** Without it, every run still misses the target of 4 s, and seed 638 exceeds 50 s in two runs of three.
It may add a little: the p99 between phones was higher with it in seven pairs of nine, and the seeds' medians differ by -0.1, 1.2 and 1.9 s. But that p99 depends on the slowest 12 of about 1,200 deliveries, and varies by more between runs of one version.
The ranking lowers the p99 of all deliveries by 0.1 to 0.2 s on two seeds, so it stays. In both versions, the p50 between phones was 1.7 to 1.9 s, the p95 was 3.1 to 3.7 s, and every run had an open that never became current.

The tail depends mostly on the seed. We did not trace its slowest deliveries in these runs, or run 3571d2f1 on these seeds, so a regression from another change was not excluded. [A later trace](phone-tail.md) has the causes.

In the runs of be795d8e, `low` with photos had a preview's p95 of 20 to 176 s, because texts precede downloads.

## Privacy

`hush-bench privacy` now also compares phones that download a file with idle ones. Its control is a phone that boosts because it has something to read.
With `--members 400 --pairs 100 --buckets 2 --rounds 200 --reports 100` at commit be795d8e, on a busy machine, no claim failed.

| Against idle phones, 400 samples each | AUC of five measures of the link, each ± 0.06 | Control, by bytes |
| --- | --- | --- |
| Phones with a backlog in two chats, and a text to send | 0.47 to 0.52 | 1.00 |
| Phones that download 120 kB | 0.48 to 0.53 | 1.00 |

A run of 800 rounds, with the rejected change to the receipts, had 0.48 to 0.52 ± 0.04 for both. This is the entry's view. Hops 2 to 4 see only the numbers of onions, which follow from it.
The exit sees that somebody downloads, and no member. Whether it can link a download to a mailbox by their times was not measured.

## Where the bytes go

This is a packet capture of a quiet phone with the web app's framing, for 2 s of its schedule. A byte here is 36 kB a month.

| Part | Bytes | MB a month |
| --- | --- | --- |
| Two write slots and a read slot | 2,259 | 81 |
| A page, a short reply and a whole reply | 4,759 | 171 |
| Four signed indexes | About 580 | 21 |
| Two receipts without a path, and protobuf | About 270 | 10 |
| Two layers of TLS and the WebSocket, on six writes | About 310 | 11 |
| IP and TCP, on 8 packets and their 8 acknowledgements | 832 | 30 |
| **Sum** | **9,010** | **324** |

The month adds 80 MB for 660 opens, of which 61 are pages and about 8 handshakes, 41 MB for 192 uploads of 12 slots, and 31 MB of digests. That is 476 MB in a quiet network.
The onions, replies, chunks and digests alone are 380 MB, and their IP and TCP headers about 40 more. A browser controls neither those nor its acknowledgements.

## The receipt

A receipt's Merkle path has 32 bytes for each doubling of its batch, so up to 320 in a large network. It also pushed the answer without a page over one packet.

| Option | `monthly_mb` with everything | Verdict |
| --- | --- | --- |
| Before (8074000f) | 495 to 506 | |
| No receipt, if the replies share its write | 474 to 481 | Built, measured and rejected. A sender whose onion was dropped would hold nothing signed |
| **A signature for each receipt, and so no path** (f30cba39) | 486 to 492, on the whole workload and other seeds. Without photos and framing, it fell from about 451 to 433 to 440 | It is a tree of one leaf, so the format is unchanged. It costs the entry a signature for each phone and second |

## Not built

| Option | Saves, computed | Why not |
| --- | --- | --- |
| Overlay the whole reply on the page | 20 MB | A real write and a full page could not share a frame. A download would halve the member's write slots, and the exit could match the gaps |
| The same, and overlay it again on the next frame's reply, to resolve that conflict | 17 MB | The acknowledgement comes a second later, near the deadline of three rounds, and one lost frame spoils two |
| A page in every third second, and a whole reply in every frame | 24 MB | A photo takes half as long again |
| Bucket hints of 20 bits | 3 MB | A member with many contacts would read empty mailboxes, which the exit sees |
| Handshakes without ML-KEM | 4 MB | It protects the member's key and bucket in a recorded connection |
| A size class of 8 slots | 12 MB | Each further class shows the entry more of a file's size |

So 450 MB with everything counted needs less privacy, slower photos or slower texts.
