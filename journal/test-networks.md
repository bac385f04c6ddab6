# Test networks on 2 cores and under the race detector

## Problem

On 2 cores one test network ran at a time, and the race detector covered neither the client nor most roles.

## Idle cost of a network

Single runs on a busy VM, in cores, at 250 ms rounds.

| Network | One process | A process for each node | Race detector |
| --- | --- | --- | --- |
| 21 nodes | 0.41 to 0.57 | 1.0 | 3.0, after 43 CPU-seconds to start |
| 7 nodes | 0.18 | 0.44 | 0.68 |

## What failed

- Any two networks at once on 2 cores. Three tests missed their deadlines, and 10 s browser tests took up to 120 s.
- `GOMAXPROCS=1` for nodes, and 500 ms rounds: the idle cost of 21 processes stayed at 1.0. It is mostly wake-ups.
- 21 instrumented nodes on a busy machine: they did not become ready in 2 minutes. Leaving field arithmetic and
  pointer checks uninstrumented cut the start to 27 CPU-seconds, and left the idle cost unchanged.
- Pointer checks for this module only: an inlined function of a library then failed them.

## Choice

Tests of commands and pages use 7 nodes. A network takes 1, 2 or 4 slots by its cost, and a machine has at least 4.
Under the race detector only the tested operator is replicated, deadlines are 6 times as long, and each test has its own process.

The suite is bound by CPU time: [26 minutes on 2 cores](three-versions.md#the-readme-on-2-cores). A package's timeout includes its waits for slots, so the command needs a long `-timeout`. [CI's limit](chance-failures.md#limits-of-time) follows the number of cores.

## A flaky failover test

The mailbox's 2 s failover test failed 3 of 12 runs. A node that resumes from a pause takes its late probes for overload, and for 5 s detects the next failure later by that pause.
The test now fails one node at a time, and took at most 1.5 s in 36 failures. The detector is unchanged, because it cannot tell its own pause from its peers' overload.

## Three tests that failed under load

Each failed once under the race detector. To repeat that, three copies shared one core, or one copy of the last had two cores, at load averages of 30 to 200.

| Test | Cause | Change | Afterwards |
| --- | --- | --- | --- |
| `TestPeersAreAuthenticatedAndAuthorized` | While 21 nodes started, a handshake exceeded its 3 s. The test took that for an answer, so it would also have passed for a refusal | It waits for an answer or a rejected certificate | 12 of 12 passed |
| `TestRoundExpiresAtEveryStageTogether` | Those handshakes used up the round's 3 s, and [extended its deadline](bugs/handshake-extends-deadline.md). With replicas, the two deadlines could also belong to different copies of a task | One node for each hop, and an earlier round opens the connections. Its limits are unchanged | 23 of 24 passed. One had no answer in 10 s, at a load average near 200 |
| `TestEveryBucketReadsItsRowsAndTheBroadcastRows` | A stalled front skips segments and readers reconnect, as designed. The test's reader had no mix reads to fill the gap | A gap still fails, unless the race detector is on, that reader [measured a stall](bugs/weakened-tests.md), and it saw a skipped round, a reconnection, an empty answer or an offer without a query. It must then read 13 consecutive records, and each missing one through the mix | 5 of 5 passed. A second reader limited the exemption to the detector, because it had let a front drop every 16th round |

## What the race tests omit

The two tests that skip under the detector run in CI without it. Pointer checks run separately, for the one package whose handwritten code imports `unsafe`.
`consensus` has no goroutines. The commands, `operatorcli` and `localcluster` test clusters of processes, which took 75 to 163 s a package without the detector, and do not fit into CI with it.
One run of all their tests at `542b3bc`, with instrumented nodes and clients on 8 cores, took 24 minutes. It included the scripts of `hush-bench` with faults, passed, and found no race.
The longer deadlines and the single replicated operator stay, for the costs above. The same tests assert their strict limits without the detector.

## Two failures of one run on 24 shared cores

`TestRestartedChainDoesNotMixADecidedRoundAgain` got no receipt for 2 minutes, and then passed 36 runs. The tests' link set its clock once, from `Welcome`. An injected stall of 2 s at that point gives the same symptom, and one of 1 s does not. The link now takes a new sample after a refused round, and passes with the stall.

The `sites` script of `hush-bench` had a gap of 10.9 s. Its generator, which also emulates the links, needed up to 1.5 s for steps within one client, so it was probably short of CPU time. Four runs at once had gaps of 1.1 to 1.5 s. With sixteen at once, eight of this code had 1.7 to 3.6 s, and eight from before the latest fixes of the entry had 1.4 to 2.2 s. By reading, [the refusal of decided rounds](bugs/released-round-mixed-again.md) can cause that difference: a returning front's fetch is retried, and holds later segments for 0.7 s. The processes of `client.TestModel`, which start at the same time and use every core, now have the lowest priority.

That was not enough: another run had a gap of 3.0 s. In both, the entry refused most submissions while rounds committed, and `go test ./...` has about five runnable threads for each core at that time. Waiting for idle cores changed only the conditions of the test, and was removed. The cause was [in the entry](bugs/late-rounds-admit-nothing.md).

## The cost of the browser tests

Two causes had nothing to do with what the tests check.

| Cause | How it was found | Change | CPU time |
| --- | --- | --- | --- |
| Headless Chromium loads two hidden pages for its address bar | The list of its targets | The tests turn those features and the spare renderer off | One launch: 3.5 s, then 1.2 to 1.4 |
| Under the race detector `sync.Pool` drops a quarter of its buffers. Each write between nodes then took a new one of 288 KiB, for which the detector remaps shadow memory | `perf` showed TLB shootdowns, and the allocation profile 2.4 of 3.2 GB | The buffer grows with its use | `TestRequestsAndTimers` under the detector: 132 s, then 10. `TestOrganizerTools`: 810 s, then 59 |

The second saturated four cores with one network of 7 nodes, at which `TestAttachments` timed out. It applies to every test network under the detector.

The detector also skips scrypt and Argon2id now, which took `TestOfflineProfile` from 79 s to 27.

Without the detector, a short test takes about 3 s of CPU time for its network and members, and 5 s for its browser. A poll interval of 100 ms, and Chromium's services in one process, gained nothing beyond the noise.
A shared network would save about a seventh of the package (on paper), and nothing under the detector, where each test has its own process. It would also let one test's members affect another's.

## A flaky scan

`TestScannerReadsAJoinLink` once read nothing from the fake camera, and that link then failed 12 of 12 times. I first blamed the decoder's time limit, but 120 random codes all decoded from their JPEGs.
A saved frame showed the cause: Chromium's fake camera had corrupted about 20 blocks of the JPEG. The video is now uncompressed, and that link is read.
