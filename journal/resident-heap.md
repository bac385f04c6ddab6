# Page faults, and the speed of the host

## Problem

25,000 members missed 3 s on one 32-core machine, while 5 to 7 cores were idle. [Earlier experiments](saturated-machine.md) had contradicted each other.
This time every round was traced: each stage's end, each log sync, and the time to peel 128 onions, which is pure computation and so measures the core.

## The host sets the state

The "two states" of the system were mostly two states of the shared host. Within one run, with nothing changed:

| Seconds | Peel of 128 onions, median | Idle cores | Last index written, after the close |
| --- | --- | --- | --- |
| 2 to 12 | 0.8 ms | 13.1 | 170 ms |
| 26 to 36 | 1.0 ms | 6.2 | 378 ms |

The host changed speed within a second, for tens of seconds at a time, and was slow for most of each long run. Sequential runs of one binary gave medians from 403 to 607 ms at equal peel times, so only comparisons within a run count.

## Page faults

A mix worker holds one or two rounds, or none, so its live heap varies widely. The runtime returned the difference to the kernel, and the guest reported free pages to the host.
The machine took 24,000 to 67,000 faults a second, which used 0.5 cores, mostly in the forward pass. With both changes below it takes about 5,000, and 0.02 cores.

Identical nodes got different settings in two runs. These are cores, over 20 s.

| | Neither | The heap goal follows its peak | That, and huge pages |
| --- | --- | --- | --- |
| A middle hop | 1.46, 1.54 | 1.46, 1.53 | 1.43, 1.44 |
| Its page faults a second | 3,901; 2,514 | 939; 1,516 | 611; 67 |
| An entry follower | | 2.93, 2.98 | 2.87, 2.87 (in the slower run) |
| The entry's other replica | | 3.33 (in the slower run) | 3.08 |

Huge pages have a cost on this VM, whose host must first back each one. In rounds of 200,000 onions, a hop with them took 329 to 509 ms while its heaps grew, against 287 to 365 ms without.
Afterwards it took 249 and 285 ms, against 270 and 307. They stay, because send-to-read latency ranks first.

A fixed ballast of 200 MB also ended the faults, in the best slow-host run of all. On paper it would add 4 GB to an idle local cluster, so the goal follows the peak instead.

## Result

Old and new alternated for 60 s each, with the same three seeds. The new build also has the [session's timing changes](session-timing.md#the-time-to-admission), and their shares were not separated.

| Build | Send to read p99, s | Refused submissions with real slots |
| --- | --- | --- |
| 9ac1113 | 3.75, 4.32, 4.12 | 0.4, 1.0, 1.0% |
| 1e6f1fb | 3.07, 3.61, 3.25 | 1.4, 2.4, 1.8% |
| Up to 50 ms more lead (chosen; run afterwards, not alternately) | 3.02, 3.10, 3.46 | 1.5, 0.1, 1.2% |

The first round of 200,000 onions became slower, from 1.9 s in one run to 2.5 to 2.6 s. Huge pages at the entry only would avoid most of that, for about 0.2 cores under load; that was not run.

## What did not help

| Option | Result |
| --- | --- |
| Threads pinned to cores | A burst of 0.6 CPU-seconds took 25 ms with and without, against an ideal 19 |
| Lower priority for the entry and the generator | The decision came 71 ms earlier, but the generator's steps later. 57% of the indexes missed either way |
| 2 slots in 750 ms rounds. Slot queueing gives 2.09 s, and 3.46 s at 8,000 messages/s | A third more onions: p99 7.2 s against 4.1 s, and 25.6 MB an hour |
| 1 slot in 450 ms rounds: 1.86 s and 3.69 s | Simulated only. 11% more CPU |
| Replies always wait for the next receipt or index | On paper: it saves 1.4 cores, and adds about as much delay as that removes |

## Why the target is missed on a slow host

Slot queueing takes 2.26 s of the 3 s. On a quiet host, the client's lead and the replies add 0.45 s, and 2% of the indexes miss a round.
On a slow one, the load needs 24 cores, rounds overlap, half of the indexes miss, and the three add 1.0 s. With the flood's work removed, about a tenth of the CPU, they added 0.65 s.

That tenth is not in one place. Of 22 cores in such a profile:

| Work | Cores |
| --- | --- |
| Curve arithmetic, hashing and AES modes, in vector kernels | 6.5 |
| The kernel, for members' packets | 4.3 |
| TLS, and the kernel for server links | 2.6 |
| The allocator, collector and scheduler | 2.6 |
| Copies, protobuf and the log | 1.6 |
| Over 100 functions, none above 0.12, mostly cache misses on 25,000 connections at both ends | 4.4 |

A third of it is the load generator, which real members would run on their own devices.

[seal-timing.md](seal-timing.md) later found two feedback loops as well.

## The cost of new memory

On this VM, touching memory that the host has not yet backed takes 5 CPU-seconds per GB in huge pages, and 0.24 once it has. Small pages took 1.6, presumably because the guest reuses fragments.
In the first 10 s of 25,000 members, page faults used 5.5 cores. These are rounds of 200,000 onions on 16 cores, from seal to commit.

| Variant | A worker's first round | Later rounds, with X above 70 µs | Peak of a middle hop |
| --- | --- | --- | --- |
| Huge pages everywhere | 1.7 to 2.3 s | 1.3 to 2.0 s | 1.1 GB |
| Also a heap goal of 1.25 times the peak (85aad70, reverted) | 1.5 to 2.6 s | 1.2 to 2.2 s | 0.7 GB |
| That goal, and huge pages only at the entry | 1.3 to 2.1 s | 1.0 to 1.6 s | 0.65 GB |
| Twice the peak, huge pages only at the entry, a collection after each large round, and shared last chunks (chosen) | 1.4 to 1.9 s | 1.2 to 1.35 s | 0.7 to 0.8 GB |

Rounds do not reach the three workers in turn, so the first column has each run's first three rounds, and the second may hold a first round. The smaller goal ran collections within the forward pass, for 0.5 of 16 cores.
The last two changes were not measured apart. Before them, the slowest stripe left most cores idle for about 25 ms at each hop.

Recycling the buffers explicitly was rejected on paper. A slow fetch of a released round could then send another round's onions, unbound and unshuffled.
