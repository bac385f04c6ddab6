# Live reads on one machine

## Problem

The earlier latency figures left out members with more messages than slots, and had no groups. Counting every delivery, did live reads meet a p50 of 1.0 s and a p99 of 2.5 s, and at what cost?

Commit a50895f is the first release with that metric. Each comparison is three alternate runs of two commits, in their order, on [machine B](../docs/performance.md) with no other job. The commands are on that page.
At a50895f, the workload's `meetings` table is named `groups`. All runs predate the shedding limits of b23fa4f.

## 12,500 members

X was 72 to 80 µs. No run had a violation.

| | a50895f, without live reads | e3bad26 |
| --- | --- | --- |
| Send to read p50, s | 1.45, 1.38, 1.38 | 0.85, 0.79, 0.81 |
| Send to read p99, s | 28.8, 28.7, 28.8 | 2.37, 2.27, 2.30 |
| The same, for messages that wait in no queue | 1.93, 1.57, 1.58 | 1.16, 1.09, 1.11 |
| Deliveries/s during the load, of 1,000 offered | 873, 858, 856 | 993, 993, 994 |
| Verdict p99, s | 4.5, 3.5, 4.5 | 3.7, 3.6, 3.6 |
| Receipt p99, ms | 148, 72, 73 | 271, 190, 210 |
| Server CPU per onion, µs | 447, 412, 414 | 576, 545, 552 |
| Generator CPU per onion, µs | 210, 197, 197 | 261, 253, 256 |
| Foreground client, MB/hour | 22.3 | 62.2, 64.1, 63.7 |

The old p99 was the wait for a read slot: 27.6 s from the index to the read. Live reads remove it, for a third more server CPU, nearly three times the client's bytes, and slower receipts.

## 25,000 members

X was 68 to 75 µs, and the host was contended: the virtual cores waited 168 to 792 s in each run, against 1 to 3 s above. The entry reduced the slot rate in every run, and no round aborted.
Each commit used its own workload file, so a50895f had one entry shard and a270f9c two.

| | a50895f | a270f9c |
| --- | --- | --- |
| Send to read p50, s | 9.0, 6.5, 5.5 | 6.8, 7.7, 7.0 |
| Send to read p99, s | Unfinished twice, and 31.5 | Unfinished |
| Deliveries unread after the 30 s drain, of about 50,000 | 1,033, 412, 0 | 4,082, 3,329, 3,396 |
| Reports unanswered then | 33,392, 231, 0 | 34,832, 31,764, 30,193 |
| Verdict p99 of the 35 to 62 timed reports of recipients, s | 25.6, 11.6, 8.9 | 13.7, 14.4, 11.7 |
| Verdicts/s | 224, 1,451, 1,317 | 255, 223, 364 |
| Onions/s | 18,900, 38,200, 33,600 | 26,600, 27,300, 27,100 |
| Receipt p99, s | 1.0, 1.0, 1.0 | 2.1, 1.7, 1.6 |
| Close to decision p50, s | | 1.7, 1.7, 1.5 |
| Submissions refused | | 13%, 26%, 27% |
| Read live | | 41%, 43%, 36% |
| Server CPU per onion, µs | 658, 474, 518 | 695, 674, 658 |

The checker counts the missing answers as violations, so five of the six runs failed. It found no wrong answer. Whether the rest arrive within the workload's own drain of 5 minutes was not measured.

**A wrong guess:** that [shedding](live-reads-shedding.md) would return a saturated machine to its rates without live reads. Fronts served under half of the deliveries, but verdicts stayed at a fifth of a50895f's better runs, and more deliveries were left unread.

## Choice

The manual's reference load is 12,500 members, which leaves about 7 of the 32 cores idle. It reports 25,000 as a miss.

## Earlier figures

These predate live reads and the [shorter forward pass](forward-pass.md), and were not measured again. They are from [machine A](../docs/performance.md) unless stated, and no run had a violation.

### Targets of that time

The load rows have 25,000 members and a flood of 2,000 reports/s. They used 120-byte messages and no groups, and their latencies leave out members with more messages than slots. Servers and generator then use 19 to 28 of the 32 cores, so latency [follows the speed of the host](resident-heap.md).

| Measure | Target | Measured | Met | Roofline |
| --- | --- | --- | --- | --- |
| Send to read p99 at 2,000 messages/s, three runs of 60 s | 3 s | 2.90, 2.91 and 3.11 s | In two of three | 2.1 to 2.3 s |
| The same with mixed sizes, 20 s | | 3.7 s, and 2.9 s for one fragment | | |
| Around a kill at hop 1, 3, 5 and the mailbox | 5 s | 2.8, 2.7, 2.8 and 4.0 s | Yes | |
| Around a pause of the same | 5 s | 4.0, 2.7, 2.8 and 3.0 s | Yes | |
| Send to read p99 at 8,000 messages/s, three runs of 30 s | 5 s | 4.2, 4.4 and 5.1 s, with X at 36, 41 and 65 µs | On a fast host | About 4.2 s, for a run of 60 s |
| Receipt p99, in the first row's runs | 50 ms | 203 to 221 ms | No; yes up to 12,500 members | 15 ms |
| 200,000 onions from seal to commit, 16 cores | 1.4 s | Median 1.09 s (0.69 to 1.26) | Yes, once heaps have grown | 0.5 s |
| CPU of all servers per onion, in those rounds | 2.8 X | Median 2.35 X (1.9 to 2.7). With 25,000 members, 3.3 to 3.6 X, and up to 4.8 X at 8,000 messages/s | In those rounds; not with those members | 1.2 X |
| Peak memory of a mix node, one such round at a time | 3 GB | 0.7 GB; 1.5 GB at hop 1 | Yes | |
| Foreground client | 25 MB/hour | 22.6 MB; 27.8 MB at 8,000 messages/s | Yes, but for that rate | 14.7 MB |
| Background client | 10 MB/day | 9.7 MB | Yes | |

The round figures are rounds 4 to 8 of three runs. In rounds 1 to 3, the workers' heaps grow: those take 1.1 to 1.7 s and 2.7 to 3.7 X.
Verdict p99 was 4.5 s over the run with faults. The [journal](seal-timing.md#why-8000-messagess-and-50-ms-receipts-are-missed) gives the causes of the latency misses.

Client bytes exclude TCP and IP headers. The background figure, from `hush-bench privacy`, holds while a bucket's writes fit its [index padding](../docs/mailbox.md).

| At 5,000 members and 400 messages/s, three alternate pairs | Target | No flood | 2,000 reports/s |
| --- | --- | --- | --- |
| Send to read p99 | At most 10% more | 2.45, 2.46, 2.19 s | 2.64, 2.43, 2.25 s |
| Verdict p99 of recipients' reports, about 155 per run | 10 s | 3.5, 3.5, 3.0 s | 3.5, 3.5, 3.5 s |

Those pairs, the background figure and the table of record sizes predate standby connections and the seal's wait.

```sh
go build ./cmd/hush-bench
./hush-bench run workloads/quarter-burst.toml   # or quarter-burst-faults, quarter-burst-sizes, full-rate
./hush-bench run workloads/quarter-burst.toml --set 'warmup="5s"' --set 'phase=[{duration="20s",rate=400}]' \
  --set members.count=5000 --set reports.share=0.02   # without the flood: --set flood.members=0 --set flood.rate=0
taskset -c 16-31 ./hush-bench round --rounds 8 --round-interval 4s
go test ./internal/bench/workload -run '^$' -bench Slot -benchtime 1x
```

### Against Vuvuzela

Vuvuzela's `mixnet` package (commit 55ba49f, gRPC 1.64, its faster 2019 `x/crypto`) ran three times on 16 cores, alternately with the rounds above.
It had five servers in one process and one round of 200,000 onions of 1,024 bytes, with no noise, replies, receipts or replication. Hush's CPU figure includes the last three.

| Measure | Vuvuzela | Hush | Ratio of medians |
| --- | --- | --- | --- |
| Forward pass of the first round | 4.8 to 5.0 s | 1.7 s | 2.9 |
| Forward pass of Hush's later rounds | | As above | 4.5 |
| CPU per onion in the first round | 355 to 363 µs | 254 to 260 µs | 1.4 |
| CPU per onion in Hush's later rounds | | 97 to 174 µs | 2.3 |

### Latency against load

![Send-to-read latency against online members](images/latency-against-load.svg)

Messages and the flood scale with the members. The first three runs last 20 s.

| Members | Onions/s | Send to read p50, p99 | Receipt p99 | Indexes that miss the next round | Server CPU per onion |
| --- | --- | --- | --- | --- | --- |
| 6,250 | 15,500 | 1.0 s, 2.2 s | 23 ms | 0% | 286 µs |
| 12,500 | 31,000 | 1.1 s, 2.7 s | 48 ms | 0% | 278 µs |
| 18,750 | 46,500 | 1.2 s, 2.5 s | 112 ms | 0% | 246 µs |
| 25,000, the median run | 61,900 | 1.3 s, 2.9 s | 210 ms | 1% | 227 µs |

An index that arrives after its recipient has filled the next round's slot adds a round.

### Record sizes

These are client MB per hour and the send-to-read p99, from `quarter-burst-sizes.toml` with 1,000 members and 80 messages/s:

| `record_body_size` | 256 | 512 (default) | 1,024 |
| --- | --- | --- | --- |
| `records_per_reply` 1 (default) | 18.4, 6.2 s | 21.4, 3.1 s | 28.7, 2.2 s |
| `records_per_reply` 2 | 23.8, 5.3 s | 28.8, 3.0 s | 39.8, 2.2 s |

### Against the first version

The tag `baseline` is commit `438a0e4ea7128e4b57db8886f7b9b43d6932272f`. These are the ranges of three alternate runs of each on machine B, each with its own defaults.

```sh
hush-bench run workloads/baseline.toml --set 'phase=[{duration="20s",rate=200}]' \
  --set members.online_share=1.0 --set members.offline_recipient_share=0.0
```

| | `baseline` | Before standby connections and the seal's wait |
| --- | --- | --- |
| Send to read p50 | 2.18 to 2.21 s | 1.10 to 1.11 s |
| Send to read p99, all sizes | 4.32 to 4.46 s | 3.25 to 3.34 s |
| Send to read p99, one fragment | 3.59 to 3.78 s | 2.63 to 2.77 s |
| Receipt p99 | 25 to 27 ms | 21 ms |
| Server CPU per onion, at 4,000 onions/s | 1,474 to 1,502 µs | 946 to 983 µs |
| Generator cores | 4.6 to 4.9 | 0.9 |
| Foreground client, MB/hour | 23.5 to 23.6 | 21.5 |
