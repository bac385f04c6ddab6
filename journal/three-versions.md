# Three versions, timed alternately

## Method

The versions are `baseline` (438a0e4), the first release (87aa122) and 443aeda. Each ran its own `hush-bench`, built with `CGO_ENABLED=0`, with its own defaults and workload file.
They ran in that order, three times, on 12 cores of [machine A](../docs/performance.md) (AMD EPYC, family 26). Tests and fault runs used the other 20 cores.
Cells give each run. No run on this page had a violation.

The two older versions leave out of `send_to_read` every delivery from or to a member with more fragments than slots. 443aeda counts every delivery.
It also draws other messages from the same seed, so the maxima are not comparable. With so few reports, the verdict's p99 is its maximum.

## 2,000 members

```sh
taskset -c 20-31 ./hush-bench run workloads/baseline.toml --set 'warmup="5s"' --set 'phase=[{duration="15s",rate=200}]' \
  --set members.online_share=1.0 --set members.offline_recipient_share=0.0
```

| Measure | `baseline`, saturated | 87aa122 | 443aeda |
| --- | --- | --- | --- |
| Deliveries counted; left out, of three members | 2,852; 102 | 2,852; 102 | 3,043; 0 |
| Send to read p50, s | 5.62, 4.26, 4.61 | 1.06, 1.07, 1.05 | 0.55, 0.53, 0.52 |
| Send to read p99, s | 10.27, 7.42, 8.99 | 3.23, 3.36, 3.38 | 2.57, 2.55, 2.52 |
| One fragment, p50 | 5.59, 4.24, 4.59 | 1.05, 1.05, 1.03 | 0.54, 0.51, 0.50 |
| One fragment, p99 | 9.80, 6.66, 8.33 | 2.57, 2.69, 2.72 | 1.52, 1.61, 1.59 |
| Those left out, p99 | 27.2, 19.9, 25.4 | 14.3, 14.5, 14.5 | |
| Verdict p99, of 18 to 35 reports, s | 17.71, 10.08, 8.12 | 5.98, 5.97, 5.99 | 5.75, 5.69, 5.77 |
| Receipt p99, ms | 197, 109, 268 | 26, 31, 26 | 26, 23, 24 |
| Server CPU per onion, µs | 1,911, 1,677, 1,751 | 1,032, 1,015, 870 | 1,265, 1,129, 1,032 |
| The same, in X of 59 to 66 µs | 29.0, 28.3, 28.8 | 16.8, 16.3, 14.7 | 20.0, 18.8, 17.3 |
| Generator cores | 4.6, 4.2, 4.4 | 0.8, 0.8, 0.7 | 1.3, 1.2, 1.1 |
| Foreground client, MB/hour | 20.6, 22.6, 22.3 | 21.5, 21.6, 21.6 | 59.8, 61.2, 60.4 |

443aeda **misses** the p99 of 2.5 s and the verdict's 5 s. Against 87aa122, it halves the median, for about a sixth more server CPU time and 2.8 times the client's bytes.

`baseline` used 10.6 to 10.9 of the 12 cores, and refused 831 to 1,363 submissions in a run. Its latencies are those of overload, so the comparison was repeated at half the load.

## 1,000 members

The command is the same, with `--set members.count=1000` and `rate=100`. No version left out a delivery.

| Measure | `baseline` | 87aa122 | 443aeda |
| --- | --- | --- | --- |
| Deliveries | 1,461 | 1,461 | 1,515 |
| Send to read p50, s | 2.10, 2.15, 2.12 | 1.02, 1.05, 1.04 | 0.47, 0.50, 0.51 |
| Send to read p99, s | 4.22, 4.23, 4.29 | 3.16, 3.11, 3.15 | 2.27, 2.27, 2.21 |
| Send to read maximum, s | 6.0, 7.4, 7.5 | 5.5, 5.4, 5.4 | 8.6, 8.6, 8.7 |
| One fragment, p50 | 2.07, 2.14, 2.11 | 1.00, 1.04, 1.03 | 0.45, 0.48, 0.49 |
| One fragment, p99 | 3.56, 3.54, 3.84 | 2.39, 2.44, 2.56 | 1.43, 1.49, 1.43 |
| Verdict p99, of 10 to 18 reports, s | 5.99, 6.01, 6.99 | 4.52, 4.50, 4.50 | 4.80, 4.75, 4.72 |
| Receipt p99, ms | 29, 28, 28 | 21, 22, 21 | 21, 24, 24 |
| Server CPU per onion, µs | 1,971, 1,990, 2,016 | 1,130, 1,594, 1,579 | 1,672, 1,984, 2,065 |
| The same, in X of 39 to 61 µs | 36.4, 34.4, 34.9 | 29.0, 26.1, 26.6 | 34.3, 33.8, 36.8 |
| Foreground client, MB/hour | 23.3, 23.4, 23.4 | 21.3, 21.3, 21.3 | 61.3, 61.2, 60.6 |

## Busy conversations

These are `./hush-bench run workloads/NAME.toml` at 443aeda, on the same 12 cores. The second and third runs of all but `large-group` had 3 cores each. Figures are send to read, in seconds.

| Workload | Target | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| `lively-groups` | p99 2.5 | 0.45, 0.51, 0.47 | 1.11, 1.14, 1.12 | 1.14, 2.15, 1.69 |
| `large-group` | p99 2.5 | 0.51, 0.53, 0.53 | 1.24, 1.26, 1.24 | 2.48, 2.40, 2.64 |
| `busy-inbox` | 15 for the last | 4.08, 4.18, 4.11 | 6.10, 6.17, 6.11 | 6.41, 6.91, 6.40 |
| The same, with `--set 'phase=[{duration="60s",rate=6}]'` | p99 2.5 | 0.49, 0.50, 0.52 | 1.50, 1.70, 1.47 | 2.11, 2.30, 1.90 |
| `simultaneous-answers` | 6 for the last | 2.11, 2.12, 2.10 | 3.69, 3.92, 4.11 | 3.69, 4.02, 4.58 |

## Server CPU without live reads

```sh
taskset -c 20-31 ./hush-bench run workloads/quarter-burst.toml --slices 2 --set cluster.entry_shards=1 --set members.count=8000 \
  --set members.low_data=true --set meetings.count=0 --set meetings.delivery_share=0.0 --set flood.members=240 --set flood.rate=640 \
  --set 'warmup="6s"' --set 'drain_timeout="60s"' --set 'phase=[{duration="12s",rate=640}]'
```

In one run at 443aeda, the servers took 287 µs for each of 19,710 onions a second. That is 4.7 X, with an X of 61.2 µs, and **misses** the target of 2.5 X.
Send to read had a p50 of 1.34 s, a p99 of 8.99 s and a maximum of 22.3 s. A client used 23.1 MB an hour.

## The README on 2 cores

These ran under `taskset -c 18,19`, in a fresh clone of 443aeda. `go vet ./...` and `go test -run '^$' ./...` first filled an empty build cache on other cores, so the times leave out most compilation.

| Command | Result |
| --- | --- |
| `go run ./cmd/hush demo --exit` | A verified report, in 16.5 s |
| `go test -count=1 -timeout 30m ./...` | All 84 packages passed in one run, in 26 min 17 s. The slowest were `client` (579 s) and `moderation` (401 s) |
