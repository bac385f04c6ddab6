# Splitting the client into packages

## Problem

After [its division into components](client-components.md), package `client` still had 21,700 lines in one directory. Only convention kept a component from
another's fields, nothing showed which of a component's functions others relied on, and "copy", "resend" and "notice" each had three meanings.
The API, its documentation and the stored formats had to stay, and several people were changing the package meanwhile.

## The public types

The earlier attempt had rejected packages, because the components used the API's structs, and `go doc` shows no field of an alias.

| Option | Result |
| --- | --- |
| Move the structs to a second public package, and alias them | Not built. `go doc client.Message` would show one line |
| Give each enumeration an internal twin, with conversions | Not built. Every test that compares a record with the API would need one too |
| Let the components return and emit records, convert those in `present.go`, and alias only the enumerations (chosen) | Five stored structs got a twin with the same keys. The API's structs and its constants' values are documented as before |

The constants are declared twice, so that the documentation shows `"queued"` and not a reference. A test compares the two lists. The one loss is that `go doc` no longer lists the method `MessageState.IsFinal`, so the type's comment names it.

## The packages

| Option | Result |
| --- | --- |
| Keep the wiring in `client`, and export each dependency field | Not built. It exports over 300 fields |
| A constructor for each component | Not built. It needs 56 of them, with up to 16 parameters |
| One `Wire` method for each package (chosen) | The fields stay private, and `wiring.go` has one line for each package |
| Move one package at a time | Not done. Moving the records alone renames something in almost every file, so each step would have broken all unmerged work again |

A throw-away `go/types` program read a list of packages and their files. It moved each declaration down to its lowest user, exported only what another package used, and tagged
each field whose name or visibility changed. It took 11 s, so it was run again on each new commit, and on unmerged branches in place of a merge.
Three upward dependencies had to be removed by hand. The program also moved 119 assignments and calls out of the headers of conditions.

**Exporting a field changes the disk format,** because CBOR then encodes it. A comparison of every struct's keys before and after showed no difference in a stored one, and `TestStoredKeys` now pins those of the last release.

**`internal/client/session` and `liverows` stay where they are.** The load generator, five other benchmarks, the member's page and the servers' tests import them, and Go
lets nothing outside `client/` import `client/internal`. Moving them would need a public package for the wire protocol.

## Result

| | Before | After |
| --- | --- | --- |
| Source lines of package `client` | 21,700 | 3,560 |
| Packages that hold the rest | 0 | 29 of components, with a median of 560 lines and at most 1,420; and `schema`, `clock`, `environment`, `authentication` and `payloads` |
| Source lines in all of them | 21,700 | 23,900, because of imports, wiring, package comments and the limit of 140 characters |
| `BenchmarkIdleRound`, 4 contacts | 1.71, 1.27, 1.13 µs | 1.13, 1.13, 1.09 µs |
| `BenchmarkMessage/Series` | 1.38, 1.06, 0.90 ms | 0.94, 0.95, 0.89 ms |
| `BenchmarkMemory` | 34.0 kB | 34.0 kB |

The benchmarks are three alternate runs on 32 cores with a load of 31, and show no difference beyond the noise.

About 50 names are exported only for the simulation's tests, which need a whole client and so stay in its package. The linter cannot find an unused exported function, so a test does.

## Vocabulary

A *retransmission* writes an envelope again, a *renewal* is one that restores a time limit, and a *resubmission* files a report again. A *resend request* asks a contact for a payload.
A *report backup* was a "copy", and a *change marker* was a "notice". "Link", "notice" and "copy of the profile" stay, because the API uses them, and a second word would be one more.

## What could not be deleted

- **The replay state.** A restore cannot be an ordinary catch-up. A copy must apply the net effect of the whole log before it reads a chat, and knows the log's end only by reading back an entry of its own.
  That costs a write and a read through the mix, which every opening of a phone would then wait for. And `Replay.FirstRound` must survive a crash, because the indexes have by then passed the hints of contacts that the copy does not yet know.
- **`replaceQueuedName`** looked like a second implementation of the outbox's resealing. Without it three tests of what a member sees fail. The outbox reseals only with proof that no recipient has the envelope, and after a replay it has none for an entry that the other copy could have held.
