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

The suite is bound by CPU time: [26 minutes on 2 cores](three-versions.md#the-readme-on-2-cores). A package's timeout includes its waits for slots, so the command needs `-timeout 30m`.

## A flaky failover test

The mailbox's 2 s failover test failed 3 of 12 runs. A node that resumes from a pause takes its late probes for overload, and for 5 s detects the next failure later by that pause.
The test now fails one node at a time, and took at most 1.5 s in 36 failures. The detector is unchanged, because it cannot tell its own pause from its peers' overload.
