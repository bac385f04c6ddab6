# The alert at its limits

[The questions](alert-critical-path.md#questions), and each change of the critical path, have their own entry. [The manual](../docs/scaling.md) has the method and the current figures.

## The starting point

This is one run of the fourth release, with seed 90417, on machines whose hosts withheld 4% of the CPU time. It had a lost site and a power loss of every server, and lost nothing.

| Seconds, in the first 120 s | p50 | p95 | p99 | Limit of the p50 |
| --- | --- | --- | --- | --- |
| Send to read, 555,857 deliveries | 3.8 | 5.9 | 8.7 | 1.8 |
| The same, if the two phones had no other message | 3.5 | 4.9 | 5.5 | |
| Open to current, 63,474 opens | 2.3 | 4.8 | 6.5 | 1.0 |
| A phone's verdict | 5.7 | 8.1 | 8.8 | |
| A photo's upload | 2.6 | 4.6 | 7.9 | |
| A preview's download | 9.7 | 48 | 186 | |
| Close to the last index; to the last page | 0.72; 1.21 | | 1.31; 2.99 | 0.23; 0.47 |

The busiest phones' posts waited up to 203 s. The p99 around the site's loss was 29 s, and uploads needed over 4 minutes after the restart.

The index's limit is a seal of 20 ms, 5 exchanges of 11, 5 peels of 27 and 7 commits of 3. The pages add 9 transfers of 9.4 MB at 400 MB/s. A message adds a slot's 500 ms, 1.5 rounds and two links of 45 ms.

## Every run

Each is one run, in this order within its set of machines. The figures are medians of the generators, in seconds.

| Machines; build | Send to read p50; p99 | Open p95 | Refused | Site's loss, p99 | Uploads after the restart | What it showed |
| --- | --- | --- | --- | --- | --- | --- |
| B; ca86b659 | 4.0; 13.6 | 6.5 | 6.6% | 40 | Over 75 | One slow round started the governor's probe, which cut the allowance to 13 |
| B; the same, with a tenth withheld | 7.2; 22 | 11.9 | 20% | | | Decisions took 1.44 s. 34% of the uploads ended within the load, and 99.5% in 50 s more |
| B; the fourth release | 4.6; 11.8 | 7.9 | 1.4% | 41 | Over 170 | 58% of the uploads never ended |
| B; 74cadbae | **5.1**; 10.9 | 4.5 | 3.0% | 41 | 64 | Workers were replaced in a chain, and P fell to 7 |
| B; f99bdd2d, without five small changes | 3.8; 9.4 | 5.9 | 0.7% | 53 | 75 | A shard without a fast quorum delayed every round while the site was lost |
| A; 49a2b151 | 4.1; 10.4 | 5.9 | 3.6% | 12 | 66 | Single workers stalled from 65 to 95 s |
| A; 2ed5ce4d, at twice the load | 9.4; 100 | 23 | 27% | | | The same stalls at the same size, and then late seals |
| A; the fourth release | 4.1; 8.1 | 4.8 | 0.5% | 38 | Over 45 | No such stalls |
| A; 59aac403 | 3.5; 8.5 | 3.7 | 0.7% | | | None either |
| A; the same, with a tenth withheld | 5.5; 13 | 6.5 | 6.8% | | | 5 rounds were skipped. Every upload ended within about 10 s of the last stall |

## Where the time goes

These are 40 s at the peak on machines A, with 57,600 writes and 25,500 reads a round. Each cell has the fourth release, and then 59aac403. Times are ms after the close, in the median round. The last four columns are the means of the tasks up to the 90%.

| Write round | Half | 90% | Last | Compute, and waits for cores | Transfer | Raft and disk | Wait for input | Why the last was last, afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Hop 1 sealed | 30; 29 | 152; 38 | 156; 45 | 0; 0 | 0; 0 | 0; 0 | 44; 32 | Input, on one machine in 35% |
| Hop 1 peel | 43; 47 | 163; 59 | 172; 73 | 13; 17 | 0; 0 | 0; 0 | 13; 2 | Work, on one machine in 34% |
| Hop 1 shuffle | 181; 85 | 187; 95 | 201; 102 | 1; 0 | 3; 5 | 0; 0 | 113; 42 | Input, on one machine in 18% |
| Hop 2 peel | 244; 148 | 274; 165 | 297; 187 | 36; 39 | 11; 6 | 12; 10 | 7; 4 | Compute, on one machine in 24% |
| Hop 2 shuffle | 313; 210 | 332; 223 | 339; 227 | 1; 1 | 15; 13 | 0; 0 | 64; 46 | Input, on one machine in 9% |
| Hop 3 peel | 381; 270 | 413; 311 | 444; 345 | 42; 50 | 16; 11 | 8; 1 | 16; 3 | Compute, on one machine in 28% |
| Hop 3 shuffle | 472; 368 | 479; 381 | 489; 388 | 1; 1 | 18; 17 | 0; 0 | 67; 80 | Input, on one machine in 16% |
| Hop 4 peel | 522; 433 | 567; 446 | 600; 468 | 36; 41 | 25; 18 | 3; 1 | 3; 4 | Compute, on one machine in 16% |
| Hop 4 shuffle | 618; 487 | 625; 504 | 628; 512 | 1; 1 | 13; 17 | 0; 0 | 44; 49 | Input, on one machine in 13% |
| Hop 5 peel | 665; 541 | 674; 556 | 680; 559 | 32; 35 | 12; 17 | 5; 1 | 3; 2 | Compute, on one machine in 21% |
| Mailbox stage | 721; 594 | 758; 613 | 758; 613 | 3; 2 | 3; 2 | 44; 33 | 25; 25 | Commit, on one machine in 74% |
| Hop 1 index | 806; 654 | 821; 665 | 834; 680 | 0; 0 | 12; 13 | 0; 0 | 71; 47 | Transfer, on one machine in 34% |
| Mailbox results | 826; 681 | 844; 704 | 844; 704 | 18; 16 | 0; 0 | 14; 25 | 71; 45 | Commit, on one machine in 57% |
| Hop 5 wrap | 863; 720 | 872; 723 | 874; 727 | 1; 0 | 5; 5 | 13; 15 | 29; 25 | Commit, on one machine in 29% |
| Hop 4 unshuffle | 898; 751 | 918; 761 | 930; 769 | 5; 11 | 22; 14 | 5; 6 | 6; 2 | Transfer, on one machine in 21% |
| Hop 4 wrap | 962; 786 | 978; 798 | 994; 803 | 0; 0 | 13; 14 | 0; 0 | 59; 49 | Transfer, on one machine in 14% |
| Hop 3 unshuffle | 1040; 856 | 1089; 894 | 1101; 942 | 8; 22 | 37; 27 | 8; 2 | 15; 8 | Core, on one machine in 35% |
| Hop 3 wrap | 1162; 975 | 1189; 981 | 1202; 987 | 1; 1 | 18; 19 | 0; 0 | 94; 110 | Input, on one machine in 15% |
| Hop 2 unshuffle | 1260; 1016 | 1280; 1039 | 1304; 1067 | 7; 12 | 51; 36 | 8; 8 | 10; 11 | Transfer, on one machine in 12% |
| Hop 2 wrap | 1359; 1085 | 1373; 1086 | 1391; 1136 | 0; 0 | 16; 13 | 0; 0 | 92; 53 | Input, on one machine in 14% |
| Hop 1 unshuffle | 1429; 1165 | 1437; 1173 | 1457; 1183 | 5; 8 | 44; 28 | 1; 1 | 16; 9 | Transfer, on one machine in 24% |
| Hop 1 wrap | 1476; 1191 | 1480; 1194 | 1486; 1199 | 0; 0 | 1; 2 | 0; 0 | 68; 36 | Input, on one machine in 28% |
| Hop 1 answer | 1493; 1205 | 1504; 1225 | 1513; 1251 | 0; 0 | 17; 18 | 0; 0 | 4; 3 | Transfer, on one machine in 30% |

In the slowest 1% of the rounds, the last answer came after 2,232 ms before and 1,919 after. The last page came after 1,508 and 1,009 ms in the median round. Hush used 50 of the 336 cores in both runs, and the tunnels and the kernel more than that.

**The machines still mostly wait.** The seal gained 110 ms, the four hops' forward pass 10, the staging and the results 25, and the replies 115, which no longer share each link with the pages.
The replies take 1.25 s, against a limit of 0.47. The median message takes 2.0 times its limit, and took 2.3.

## Wrong guesses

- *A worker that stalls in two rounds should be idle at once.* Commit 91009ccc did that. Each replacement then stalled too, and the median was the worst of any run. It is reverted.
- *Those stalls are the first touches of memory.* On one machine, 200 MB took 0.07 s to touch up to 800 MB, and 0.55 s beyond. So an idle worker now holds its peers' heap, and frees it for its first task.
  With that, 9 of 12 spares that took over for several rounds were under 130 ms late in their first two, and one was 1.5 s late. But in a later run, workers that grew by 50 MB within a few seconds were at most 35 ms later in the mean.
  **The reserve's own gain is therefore not shown.** It stays, because it costs only an idle machine's memory.
- *The stalls are the machines' noise.* They began at 43,000 to 50,000 writes in five runs on two sets of machines, and not in the fourth release's run on set A. They were mostly in the Peel, where that release's on set B were mostly in the Unshuffle, and the slow rounds waited for cores.
  The new queue for cores served [earlier rounds' replies first](bugs/replies-precede-the-forward-pass.md). One run supports that cause.

## What stands in the way

| Obstacle | Measurement | What would remove it |
| --- | --- | --- |
| A phone's frames | With replies after 1.0 s, the median was 3.15 to 3.25 s. Only the replies' time depends on the servers | More frames, which exceed 450 MB a month |
| A worker's two cores move its bytes | A hop takes 110 to 160 ms forward, and 75 to 190 for the replies, of which the tunnel has [most](hop-tails.md) | A real network interface, or more workers |
| The busiest phones' slots | The p99 is 8.5 s, and 4.8 between idle phones. [The best schedule](phone-slot-values.md) leaves a longest wait of 5 to 16 s | More slots |
| Three undecided rounds | With a tenth withheld, decisions of 0.96 s in the median refused 7% of the writes, and of 1.44 s, 20% | A longer round interval, or a weaker first promise |
| No capacity for a site's loss | With 12 workers a hop, the replies took 2.0 to 3.1 s | A third more machines |
| The upload class after a restart | It carried 1,100 to 2,400 chunks a round, of which new photos need 1,400 | Capacity that the writes' catch-up now takes |
| The entry, at twice the load | The last seal came after 606 ms in the median round, with 25,000 writes. Reads kept 60,000 slots a round, and late shards may have been omitted in turn | Not tried: reads that yield further, no omission during an overload, or more shards |

## Cost on one machine

The command of [the manual](../docs/performance.md#server-cost) ran with 8,000 members, on an Intel Xeon with 32 cores and AVX-512 IFMA. The fourth release and e9cf9e42 alternated, with three new seeds. No run had a violation.

| Data setting | Server cores: before; after | Send to read p50, s | p99, s |
| --- | --- | --- | --- |
| `normal` | 7.9 to 8.4; 8.1 to 8.6 | 0.48 to 0.52; 0.49 to 0.50 | 0.89 to 0.96; 0.85 to 1.00 |
| `low` | 3.7 to 3.8; 3.6 to 3.8 | 1.51 to 1.63; 1.48 to 1.52 | 3.1 to 4.3; 3.0 to 4.2 |

No difference exceeds the ranges, so nothing was won back on such a processor.
