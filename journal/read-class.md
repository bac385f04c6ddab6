# The read class

## The problem

Every slot was one kind of onion. A read or a cover slot paid for a signature check, Raft, fsync, five commitments and a request of 985 bytes, and returned one record.
A phone that opens the app needs many records at once and few writes. [docs/traffic-classes.md](../docs/traffic-classes.md) describes the result.

## Roofline

For one record, at one hop:

| | Write class | Read class, full page | Ratio |
| --- | --- | --- | --- |
| CPU with AVX-512 IFMA, measured | 15.4 µs | 11.5 µs / 3 = 3.8 µs | 4.0 |
| CPU on an AMD EPYC, measured | 32.8 µs | 25.8 µs / 3 = 8.6 µs | 3.8 |
| Bytes into hop 3, both passes, computed | 1,051 + 1,055 | (193 + 3,121) / 3 = 1,105 | 1.9 |
| A member's upload, computed | 985 | 289 / 3 = 96 | 10 |

A read onion costs only 21 to 25% less than a write onion. Its forward pass still has one X25519, which is the floor, and its reply is three times as large and is hashed, copied and encrypted.
So the gain comes from the page, and from the entry's skipped signature check and log. A cover read costs as much as a full one, and moves 1.6 times the bytes of a cover write.
At 96,000 reads a second, a hop needs 1.1 to 2.5 cores for them, and 2.4 Gbit/s for their pages. The links are the limit, and not the cores. Nothing was measured at that rate.

## Options

### Who plans a read round

| Option | Result |
| --- | --- |
| Add the read round to the write round's plan | That plan is made when the round opens, so `as_of` would be one round older than the index that caused the read. The read would miss its record, and a phone would lose 1.5 s. An idle network would run both classes, and a dead replica would stay in plans for 2.5 s |
| A second plan in the control group's log | It adds a commit, which buys nothing: hop 1 must bind each lane anyway, and its binding fixes the plan |
| **Lanes join just before the close, and the leader answers from memory** | `as_of` is chosen at the close. Only lanes with reads and a live connection are planned |

The reply requests drive the round, because the mailbox tier learns of no read plan. In the write class, a reply task waits for its forward task before it sends them.
Here that would add a round trip at every hop, so they leave at once. That is reasoning, and was not measured on slow links.

### The class in the binding

A `class` field needs a new state machine version, since an old replica would apply a read binding as a write binding. Every hop would then have to stop all of its control replicas to upgrade.
With the class in the top byte of the round number, an old replica stores the same binding, and refuses to propose one. For the same reason, each class has its own bulk service:
an old worker would otherwise bind a read plan, and so abort the write round of that number. No network of mixed releases has been run.

### The short acknowledgement

| Option | Bytes | Result |
| --- | --- | --- |
| A smaller reply for the whole write class | 583 | It saves bytes between the hops too, but then no member's write slot can read |
| **The entry cuts the reply** | 583 | The rest is zero padding under stream ciphers, so the member restores it and checks the same tag. Each member chooses |
| No trailer, and a query in a read slot for it | 98 | Not built. A per-member choice would tell the exit the writer's data setting. The read class has queries for it, which cost each read onion 8 bytes |

### The capacity

`simulateChain` in `internal/role/entry/lane` offers ten times the throughput to a queue. The table has the longest pass at a throughput of 20,000 onions a round. A pass fails after 5 s.

| Controller | Longest pass | After round 100 | Use of the throughput |
| --- | --- | --- | --- |
| Double after any pass under 2 s, and grow by an eighth after an overload | 10.3 s | 3.7 s | 97% |
| Only a growth factor that falls with the duration | 5.9 s | 5.9 s | 100% |
| **Both, and no growth from an unfinished round** | 4.8 s | 3.2 s | 96% |

The first version took the age of a running round for a fast pass. At a throughput of 3,000, the initial capacity of 8,192 still causes a pass of 7.2 s. Overload has been tested only in this model.

## What reads cost a write round

On 32 otherwise idle cores, with 4,000 writes a round, 16,000 reads changed the write p50 by between −165 and +23 ms, and the p99 by between −36 and +27 ms, in six runs.
The run without reads came first and included its warm-up, so its p99 of about 410 ms is probably too high. The benchmark now discards six rounds.

With that change, 1,000 members, and 8 threads of a busy machine for all 21 nodes, the write p99 was:

| Run | No reads | 1 read each | 4 reads each |
| --- | --- | --- | --- |
| 1 | 71 ms | 188 ms | 161 ms |
| 2 | 189 ms | 166 ms | 211 ms |

So the limit of 100 ms is neither shown nor refuted. A node yields only to its own write tasks, and here five hops share the cores. The mailbox shards and the entry's sends do not yield at all.

## A wrong guess

A lane first refused every round up to the newest that it had closed. One submission while the entry's clock was an hour ahead then stopped its reads for an hour.
Only a planned round now raises that bound (`TestReadsResumeAfterTheEntrysClockWasAhead`).

## Another class

An upload class needs an `onion.Class` with its sizes and operation, its `ClassParameters`, a lane and a frame field at the entry, and a `Results` handler. The engines, the mix stages, the bindings and the planner
already loop over the classes. Its plan would have an `as_of` only to name the shards.

## What it costs members on `normal`

Commits 53978871 and e19e4515 ran alternately, three times each, on a 32-core AMD EPYC VM that ran nothing else. Its host was contended in the release's third run and in the new commit's second.

```sh
hush-bench run workloads/baseline.toml --set 'warmup="20s"' --set 'phase=[{duration="30s",rate=300}]' \
  --set members.count=4000 --set members.online_share=1.0 --set members.offline_recipient_share=0.0
```

| Measure | 53978871 | e19e4515 |
| --- | --- | --- |
| Server cores | 8.3, 8.1, 9.1 | 10.9, 11.8, 11.1 |
| MB an hour, without IP headers | 60, 61, 61 | 82, 78, 82 |
| Send to read p50, ms | 636, 600, 687 | 660, 931, 653 |
| Send to read p99, ms | 2,516, 2,513, 2,537 | 2,513, 3,053, 2,487 |
| Verdict p50, ms | 2,694, 2,716, 2,726 | 3,110, 3,706, 3,111 |

No run had a violation. The commits differ in more than the read class, but the added cores are at the five hops. A member on `normal` now sends two pages a second in addition to its live reads,
so the class saves nothing there until the live rows shrink.
