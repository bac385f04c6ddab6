# Review of the design

A language model that wrote none of the code followed one message and one report from `docs/architecture.md`. It read the entry, mix
and mailbox roles, moderation's intake, the client's send, receive and report paths, and the pages in `docs/` other than performance
and scaling. The rest had only searches: `deadcode`, a detector of repeated lines, functions of one name in several packages, protobuf
fields that nothing reads, and a list of every word in an identifier.

## What stopped a newcomer

| Problem | Change |
| --- | --- |
| The architecture page named packages of up to 20 files, and did not say that stages are fetched, so the call that sends a batch to the next hop could not be found | Each step names a function and its file |
| Comments cited I1 to I10, which no page defined. No page gave the slot schedule | Two tables |
| `entry/reports.go` held shards' status, not abuse reports. `mix.runSeal` was unrelated to the Sealed stage | `shard_reports.go`, `runExitWrap` |
| `update`, `execute` and `run` each had several meanings | About 45 functions renamed, most to a verb and a noun |
| `entry.go`, the entry's `members.go` and `shard.go`, and `console.go` had several jobs | Calls, uptime, suspensions and authentication have their own files |
| Five statements in `docs/` were out of date: the hint's layout, the retention of decisions, which writes are signed, key erasure during a query, and which nodes hold an identity key | Corrected. The verdict table and the mailbox's retention table each have one copy |

## Duplicated logic

| Logic | Copies | Now |
| --- | --- | --- |
| Open the stream of decisions and verify each | 6 | `FollowDecisions` and `FetchDecision` in `internal/role` |
| Subscribe again after a refusal | 4 | `role.FollowStream`. Two callers that retried silently now log the refusal too |
| Choose control replicas for a call | 9 | `role.CallControl`, `role.CallPreferredControl` |
| Wait for the agreed time; wait for a directory; run a loop on all cores | 3; 2; 2 | `Clock.WaitUntilAgreed`; `Store.WaitForDirectory`; `parallel.RunTasks` |
| The size of the exit's input index | 3 | `dataflow.InputIndexSize` |
| In tests: `requireNoError`; polling; detecting the race detector | 24; 4; 3 | `internal/testutil` |

## Wrong guesses

- The detector of repeated lines was expected to find these. Its 80 largest pairs were nearly all generated code or declarations of
  equal shape, and it found none of the production rows above. Searching for the callers of one RPC did.
- Parallel work was expected to leave dead code. `deadcode -test` found none. Without `-test` it found two functions:
  `invite.NewSecret`, now removed, and `localcluster.ChangeTopology`, which another package's tests need.

## Left as it is

These were judged on paper.

| Candidate | Why |
| --- | --- |
| One Pebble wrapper for `mailbox/kv` and `moderation/state` | The first lends values from cached iterators and finds nothing after an error. The second copies values and keeps reading. A merge would change one state machine's aliasing and error rules |
| One `repeatStep` | The mailbox's steps block until they have work. Moderation's are polled under a timeout |
| The entry's `callControl` and the mailbox's `followControlStream` | The first adds a timeout and a random first replica. The second returns any error of its handler |
| One cluster fixture | Each is a few lines over `nodetest.Start` or `localcluster.Create` |
| `requireNoError` in `client/example_test.go` | An example cannot use an internal package |
| Result kind 4, which no server sends; `Invite.created_unix_ms`, which no code reads | They are in version 1 of a wire format and a disk format |
| Accessors such as `Topology` and `Status`, and methods such as `close` and `validate` | Go's convention |

## Second review: tests and figures after commit 3b36e2e

Another model read every edit to an existing test or workload up to fc0dd25, benchmarks apart, and commit 718e534.

| Finding | Change |
| --- | --- |
| With `commitment_batch` 1 as the default, no server test built a tree, and `TestExitCommitmentIsIndependentOfOtherOperations` could not fail. No test's diff showed that | Most mix tests, and `smoke.toml`, use 16 |
| The governor's model test lowered its limit from 80% of the peak goodput to 70% | 80% again for up to 3 equal stages, and for shared cores. Deeper pipelines missed it (see below) until [a later change](entry-overload.md#onset-admission-and-deep-pipelines) |
| The drain boosted members after 5 s, which could shorten a verdict below its target of 10 s | After 10 s |
| The rates of late slices added up, even if the slices never ran together | Skew beyond the warm-up lengthens the measured period |
| `TestClosedConnectionHoldsNoEarlySubmission` allows 100 ms, where it allowed none | None: the wait is still bounded, and independent of the round |

With 5 to 12 equally slow stages, the governor gives 71% to 79% of the model's peak, where its predecessor gave 80% with 1 s rounds.
It settles at a delay at which some rounds are skipped. The guess that the model's new jitter caused this was wrong: without it, the least
share is 73%. No setting that was tried meets both targets, so the governor is unchanged.

| Delay budget | Least share of the peak | Longest recovery (target: 5 rounds) |
| --- | --- | --- |
| 1.1 s | 70% | Fails two other tests |
| 1.25 s (current) | 71% | 5 |
| 1.65 s | 76% | 5 |
| 2.15 s, on 4 of the 26 chains | 82% | 6 |

`deadcode` found only `franking.Verifier.VerifyReport` and `onion.NewLayers`, which are public API, and `ChangeTopology`. The detector of repeated
lines found no copied logic. `memberlink`, `transport` and `dataflow` each keep a pool of byte buffers; their sizes differ, so they stay apart.

## Third review: slow nodes, failback and the send lead, after commit 9ac1113

| Finding | Change |
| --- | --- |
| A healthy replica 80 ms from two nearby peers refused members permanently. Members who could reach only its region had no service, and its alert never ended | A lag excludes the least round trip to the peer: `TestDistantNodeIsAnOutlierOnlyOnceItsLinkDegrades`. A link that is slow from a node's start now goes undetected. A configured region for each node would cover that, at the cost of a topology field (on paper) |
| The only test of the detector's goroutines skipped under the race detector | That new test runs under it |
| `hush-bench` compiled only for Linux | A stub has the right name |
| `leader_of` asked one drawn node, which need not host the group. After that error, the fault hit the drawn node | All of the operator's nodes are asked, and an error injects nothing |
| `kinds = ["all"]` now draws `slow_link`, so a seed's schedule differs from that before commit aa3b0fd | None. No kind was removed, but earlier soak runs cannot be repeated from their seeds on later code |
| A test of hedging assumed that the preferred node is asked first just after its start, and failed once under the race detector | It waits for that condition. Its checks are the same |

No edit to an existing test loosened a limit. `admission_age_ms`, the flush schedule, the home replica and the time of a failback depend on
the entry's timing or on random draws, and on no slot's content (I10). A member's index delay is capped at one round, which bounds the flush schedule.

These were judged on paper, and left as they are.

| Case | Outcome |
| --- | --- |
| All three replicas are ejected | Each kind of lag keeps only the replica with the greatest ejected. So at most two are: one for its link and one for its disk |
| A replica is ejected while both peers answer it but refuse members | The shard serves nobody until one of those three faults ends |
| Members flood one replica | It is then really slow. Its level ends once a peer lags more |
| Only an outlier reaches the operator that its group's leader needs | Leadership alternates until one of the faults ends |

With these fixes, `mixed-faults.toml` with seed 7301 had 211 faults, 17 of them slow links, and no violation. The table gives p99 from send to read, in
seconds, around a leader's slow link. Each row is one run of 2,500 members on 6 cores of a busy VM, and each pair ran side by side.

| Build | Entry | Hop 3 | Mailbox shard |
| --- | --- | --- | --- |
| 771636e | 5.1 | 5.3 | 2.5 |
| With the fixes | 5.2 | 3.0 | 2.3 |
| 8884b8b | 5.4 | 3.2 | 2.6 |
| With the fixes | 5.2 | 2.3 | 2.5 |

## Fourth review: the seal's wait and the standby, up to commit ce0285a

Another model read these changes. Each finding was reproduced by a test on the code without its fix.

| Finding | Fix |
| --- | --- |
| Nine members who submitted just before the timeout delayed 100 of 100 rounds by 190 ms, because only a timeout raised the tolerance | A mean wait above 50 ms raises it too, up to the size of a failure. The 50 ms were chosen on paper |
| The deficit counted submissions, and a member may send one for each slot. Eight members could pass for a failure, to which the tolerance never adapts | It counts members |
| A clock that was set back by a minute during the wait lengthened it by a minute | The wait uses the monotonic clock |
| A standby in a member's new shard closed the old shard's connection before its last replies | Such a standby is retired |
| A connection's home replica was fixed at its dial. After a shard's list of replicas changed, members did not move | The home replica follows the topology |
| Admission and dataflow each had a semaphore of cores, and only one followed `GOMAXPROCS` | Both use `parallel.CoreLimiter`. The instances stay separate, or receipts would wait for chunks |

No edit to an existing test loosened a limit. Two tables of exact send leads and index delays changed with their formulas. Delayed receipts,
the seal's wait and the standby depend on timing, the mode and random draws, and on no slot's content (I10).

These were left as they are. Only the first was tested.

| Case | Outcome |
| --- | --- |
| More than 64 members, who are also over 5% of a shard's round, submit late on purpose | They can delay every seal by up to 200 ms. The entry cannot tell them from a slow path |
| Standbys fill a replica to 90% of its connection limit | None is evicted. Other connections have the remaining 10% |
| A background member has failed over | It has no standby, so it returns home only in the foreground, or when it reconnects |
| A member's network changes, and both connections fall silent | It tries the standby first, which costs one more suspicion timeout |
| `computeSealedOrder` runs twice for a lane | The second sort overlaps the mixing. Its callers share no state, so a cache would need a lifetime of its own |
