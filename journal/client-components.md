# Splitting the client into components

## Problem

`client.Client` had 545 methods and 33 fields under one mutex. Any method could reach any state, so the only way to learn what
a change affected was to read all 12,000 lines. The API, the stored formats and the cost of a simulated member had to stay.

## Options

| Option | Result |
| --- | --- |
| One package for each job | Rejected for all but two. Records and results hold the public types. Moving those leaves aliases, whose fields and constants `go doc` does not show |
| A lock for each component | Rejected. One record changes a cursor, a ratchet, a history and the outbox in one commit |
| Types in one package, each with a pointer to everything that it uses | 61 types with 531 pointers, up to 19 in one type. Two fifths named the database, the clock, the profile, the network or the events |
| The same with one `environment` for those, and three types merged into their neighbours | Chosen |

A throw-away `go/types` program took a list of components and their functions, printed each dependency that pointed upward, and
did the rewrite. The guess that contacts, groups and the outbox were one cycle was wrong. The first assignment had four upward
dependencies, and all went away by moving a function or the presentation of its result. One callback was planned and remains: a
finished outbox entry lets its group take the next step (`entryObserver`).

## Result

| | Before | After |
| --- | --- | --- |
| Methods of `Client` | 545 | 83, of which 70 are the API |
| Fields of `Client` | 33 | 11: the environment, the session, a wait group and 8 layers |
| Components | 1 | 56, with a median of 8 methods; 21 have state in memory |
| Most methods in a component | 545 | 34 (`messageTable`), 24 (`contactSync`), 23 (`outbox`) |
| Most fields of state in a component | 33 | 7 (`profileLog`) |
| Dependencies between components | Any | 325, without a cycle; a median of 5.5, and at most 15 (`groupJoins`) |

`client/internal/database` and `client/internal/schedule` need no public type, and became packages with their own tests.
Inside package `client`, only convention keeps a component from another's fields. `TestDependenciesAreWiredAndAcyclic` checks the order.

`GetStatus` and `Subscribe` no longer wait for a commit. `Status.IsLive` is therefore that of the last transaction, of which an online client has several in a round.

## Cost

Three alternate runs of each, on a 32-core VM that other jobs overloaded.

| Measure | Before | After |
| --- | --- | --- |
| `BenchmarkMessage/Series`, and its allocations | 1.62 to 1.95 ms; 1,776 | 1.55 to 1.87 ms; 1,776 |
| `BenchmarkIdleRound`, 4 contacts | 0.80 to 1.05 µs | 0.71 to 0.95 µs |
| `BenchmarkPopulationRound`: the same with cold caches | 0.8 to 1.7 µs | 2.2 to 3.1 µs |
| `BenchmarkMemory` | 22.2 kB | 25.5 kB |
| Generator CPU per onion, 500 members | 364 to 428 µs | 351 to 458 µs |
| Generator heap after 25 s, 500 members | 61 to 63 MB | 62 to 69 MB |

The split alone made an idle round 42 to 53% slower. A quarter of it was computing the status, from seven components in each of four
transactions. That is now skipped unless the transaction wrote or invalidated it, and the simulation compares the published status with a fresh one in every round.

Two costs remain. The pointers take 3.4 kB a member, or 85 MB for 25,000. Following them misses the cache, for about 1.4 µs in a round
that costs the generator about 400 µs. A pointer to each lower layer instead would remove most of the first, and would hide what a component uses.

The components have since become [packages](client-packages.md).
