# The client's CPU per message

## Problem

The load generator shares its machine with the servers. A direct message cost its two clients 0.7 to 0.9 ms there, or 6 cores at 8,000 messages/s.
The aim was 0.3 ms, with every check kept. The fastest build met it in one of three runs, and was rejected. The chosen build misses it.

A profile of 4,000 members at 1,280 messages/s gave about 750 µs per message in client transactions. The ratchet had 190 µs, of which libsignal's
debug formatting was 58. The two trailer checks had 145, CBOR outside the ratchet 100, and the memory store 90. The allocator, counted within those, had 100.

## Roofline

On paper, from the warm kernels: two trailers of 72 vector point operations and one square root take 25 µs, a ratchet step in about every second
message 15 µs, and hashing about 15 µs. That is 55 µs. The rest is bookkeeping and cache misses: a message is nine transactions, each on a member whose state is cold.

## Result

Nine changes were built, and are listed below. Three replaced library code with our own, and 0c44e05 reverted them, with the CBOR arrays.

| Rejected design | Commit | Reason |
| --- | --- | --- |
| Our own ratchet state machine, in place of libsignal's `session.Cipher` | b504725 | The selection of message keys belongs in a maintained library |
| Our own HKDF | 2b6ce47 | So does key derivation |
| Positional records: CBOR arrays, and then our own codec | 98f3a48, b24006d | Field names keep later migrations easy, and the codec was another parser to maintain |

`go test ./client -run '^$' -bench 'Message$' -benchtime 3000x -benchmem` ran alternately, three times for each build, on 4 cores of a host with a load average near 40.

| Build | `Series`, µs | `Answers`, µs | Allocations and kB per answer | `BenchmarkMemory`, kB per client (one run) |
| --- | --- | --- | --- | --- |
| Before (9ac1113) | 496, 478, 553 | 523, 534, 521 | 1,193, 105 | 19.1 |
| All nine changes (d679cb5) | 317, 316, 330 | 285, 324, 321 | 771, 72 | 10.2 |
| **The libraries restored** | 329, 465, 477 | 308, 478, 463 | 1,042, 94 | 15.8 |

By the medians, the libraries cost 0.14 to 0.15 ms per message, or about 45%, and 5.6 kB per client. The remaining changes gain 6% and 11%, which is within
the spread of the runs; their allocation counts are exact. The chosen build was not profiled in the generator, where cold caches should raise the libraries' cost.

## All nine changes in the generator

The host was shared, and one X25519 operation took 52 to 79 µs in these runs. Sequential runs differed by more than most changes gain, so the old and the
new build ran at the same time, each with its own cluster, on the same 8 cores: 2,500 members, 800 messages/s, 15 s, no flood. All had 0 violations.

| Measure | Before | All nine changes |
| --- | --- | --- |
| CPU in client transactions per message sent, idle rounds and the generator's hooks included, µs | 546, 663, 699 | 306, 427, 378 |
| The same, less 31 µs for idle rounds | 515, 632, 668 | 275, 396, 347 |
| The whole generator per onion, µs | 211, 282, 302 | 173, 234, 221 |
| The generator's peak resident size, MB | 800, 901, 1,076 | 528, 605, 668 |
| Client transactions per member and round at 1 message/s, µs (one pair, 37 samples each) | 4.9 | 4.9 |
| The generator's live heap in that pair, MiB | 109 | 73 |
| Its live objects, sampled | 322,000 | 328,000 |

So neither the idle round nor the object count improved measurably. Under load, index matching fell from 240, 230 and 280 ms to 130, 180 and 200 ms.
Nine tenths of the idle objects are allocated outside client transactions. `BenchmarkMemory` fell from 18.7 to 9.9 kB per client.

## Each change

The middle columns are `BenchmarkMessage/Answers`, which includes the simulated network's allocations: three alternated runs of 1,000 messages after
each change. It has two members and warm caches, and its noise exceeds the small gains. The last column compares single generator profiles at 4,000 members,
in ms per 15 s. Those were taken before the first change and after the second, sixth and ninth.

| Change | µs | Allocations, kB | In the generator |
| --- | --- | --- | --- |
| None | 573, 585, 591 | 1,137, 101 | |
| 1. Comb tables of 128 KB for the hops' keys and the generator | 592, 564, 581 | 1,137, 101 | Signature checks: 2,000 to 1,790 |
| 2. The ratchet's state as a plain value (reverted) | 534, 497, 477 | 939, 88 | Ratchet: 3,460 to 1,730 |
| 3. Prefetching the comb entries | 410, 461, 424 | 941, 88 | Copying entries: 830 to 260, plus 100 for the prefetch pass |
| 4. CBOR arrays in place of maps (reverted); no writes of unchanged records | 412, 432, 427 | 934, 86 | Codec: 1,930 to 1,830 |
| 5. Inline key prefixes and pooled undo logs in the memory store | 428, 468, 376 | 840, 81 | Store: 1,120 to 940 |
| 6. Slices in place of maps; pooled transactions | 401, 435, 407 | 809, 78 | Not isolated |
| 7. Field lists in place of CBOR arrays (reverted) | 366, 341, 276 | 813, 77 | Codec: 1,830 to 680 |
| 8. HKDF without hash allocations (reverted); opened trailers on the stack | 350, 377, 239 | 715, 68 | Message keys: 660 to 390 |
| 9. One copy of the network's documents; hints as AES-CTR | 372, 390, 233 | 714, 68 | Matching: 520 to 280. Peak size: 1,153 to 945 MB |

Two wrong guesses:

- That fewer point operations would halve a trailer check. They did with warm tables, but in the generator each entry was a cache miss, and copying them took half of the time.
  The prefetches now overlap the decoding of R.
- That field names were the cost of CBOR. Arrays gained almost nothing: with cold caches, reflection itself is the cost.

## Forged reports and the large tables

Building the large tables of five keys takes 1.5 ms, and the cache holds 512 keys. At first every miss built tables. But a forged report names its round, and so
selects among the keys of 64 days. Those exceed the cache if epochs are short, or if one hop replaces its keys up to the limit of 32 times per epoch.

Now one miss in 256 builds large tables, and the others use the 2 KB tables. A frequent key is soon chosen, and the building adds at most about 6 µs per miss.

| Option | Five signatures, cycling through 2,000 keys (`BenchmarkVerifyFrequent`, consecutive runs), µs |
| --- | --- |
| Build on every miss | 1,639, 1,385, 1,383 |
| A cache for every key | On paper: 64 × 32 keys take 260 MB |
| **Build on one miss in 256** | 62, 52, 60. With 5 keys: 21, 32, 30 |

## The ratchet

libsignal's `session.Cipher` formats every key and ciphertext, and walks the stack, for any logger. Its state is private, so each message also decoded, rebuilt and
encoded it. The wrapper already took the Diffie-Hellman step and managed ended chains.

| Option | Result |
| --- | --- |
| Fork the library | Ruled out |
| Cache the decoded state | On paper: the formatting remains, and a rejected message needs a deep copy |
| Hold the specification's variables in a struct (b504725) | Half the cost. The library still does X3DH, the chain keys, the cipher and the MAC. The wire format is unchanged |
| **Keep `session.Cipher`** | Its cost remains |

The struct passed a property test against `session.Cipher`, in both directions and with reordering. It was rejected because it made the selection of message keys our code.

## A second pass, on the libraries

At 8,000 messages/s among 25,000 members, the generator used 12 of 32 cores. Its profile had 0.73 cores in CBOR, 0.67 in the allocator, 0.43 in the memory
store, 0.36 in the history writer and 0.35 in libsignal's debug formatting. These overlap.

Three alternated pairs of `full-rate.toml` at 1,500 members gave 161, 249 and 283 µs per onion for the unchanged build alone. So the old and the new build then ran
at the same time on 3 cores, three times: 700 members, 220 messages/s, 120 flood reports/s, 14 s. The figures are ms of `perf` samples, without page faults.
All runs had 0 violations. The last column is on paper: the measured ratio, applied to the profile at full rate.

| Change | Measure | Before | After | Cores |
| --- | --- | --- | --- | --- |
| An outbox entry keeps its message's record | `setMessageState`, ms | 53, 49, 41 | 17, 19, 21 | 0.1 |
| B-tree nodes of 63 items in place of 15 | The memory store, ms, with the lookups that the previous row saves | 78, 81, 89 | 66, 57, 67 | 0.07 |
| `goccy/go-json` encodes the history. Its output equalled `encoding/json`'s for 152,836 lines | The writer, ms | 95, 85, 83 | 67, 65, 68 | 0.09 |
| Large comb tables for the operators' identity keys | One warm check, µs | 18.2, 18.6, 15.8 | 11.5, 12.0, 11.6 | 0.07 |
| A sealed box's public key and shared secret in one vector | Both products, warm, µs | 37.3, 36.1, 37.5 | 27.4, 28.6, 25.2 | 0.04 |
| All five | The generator, ms | 4,066, 3,434, 3,476 | 3,498, 3,114, 3,428 | |

The sum is about 0.35 cores, or 3%. The totals cannot confirm it: unchanged code differed by more than that within a pair, and the summary's CPU per onion, page faults
included, was 702, 388 and 298 µs before and 655, 391 and 305 µs after. The two curve changes were within the noise of these profiles, so their rows are microbenchmarks.

| Rejected | Result |
| --- | --- |
| One sorted slice per table in place of the B-tree | 264, 284, 296 to 218, 233, 230 ms at 1,500 members. Wider nodes gain as much, and keep insertion logarithmic |
| `segmentio/encoding` for the history | Half the time of `encoding/json`, but its output differs: 111 bytes per event against 105 |
| A Zstandard window of 16 or 64 KB | 589 to 693 ns per event, against 528 to 577 |
| Zstandard without entropy coding | 461 to 493 ns per event, for files that are 40% larger |
| No allocation for an unchanged connection status | 9, 13, 10 to 8, 13, 13 ms |
| Verifying a flooding member's acknowledgements in one vector | On paper: about 3 per round, so 0.04 cores for a second verification interface |
| Keeping the ratchet's state decoded | On paper: saves 0.16 cores of decoding, but adds about 20 live objects per session, and encodes them with each write of the conversation |

libsignal 0.2.1, the newest release, formats its debug messages before it calls the logger, so no configuration avoids that cost.

## Not tried

| Option | On paper |
| --- | --- |
| Verify the trailers of several members in one vector | Five of eight lanes are used, so at most 30 µs. It must wait outside the client's transaction |
| A memory store of typed values | It would make the generator cheaper than a real client |

`goccy/go-json` (f358186) was reverted afterwards. The history is the checker's evidence, and 0.09 cores did not justify an encoder that is built on `unsafe`.

## The client's other benchmarks

Single runs on a 32-core AMD EPYC VM that other jobs saturated. The `Network` rows use real servers and clients in one process.
Run `go test ./client -run '^$' -bench NAME`, with `-benchtime 1x` for those. [Another entry](catch-up.md#the-rate) has the times of catch-ups.

| Measure | Result | `NAME` |
| --- | --- | --- |
| With three boosted flooders: removing them; leaving; a real request through a flooded link | 1.3 s; 0.8 s; 14 s | `NetworkFlood` |
| Approving 39 requests, until all have the roster | 9.0 to 9.2 s in three runs | `NetworkApproval` |
| Matching a day of hints, 20 per round, against 100 contacts | 0.20 s | `DayOfHints` |
| Joining, and removal from, a group of 1,000, in a model of the network at 2 slots per round | 182 and 5 rounds | `FullGroup` |
| Opening a profile of 100,000 messages and listing a page; listing all; searching all | 0.18 s; 1.2 s; 1.0 s | `LargeHistory` |
| An idle round, without the session, with 4 and with 100 contacts | 1.2 µs and 2.1 µs | `IdleRound` |
| A direct message, at both ends: one of a series, and an answer, which steps the ratchet | 1.2 ms and 1.4 ms | `Message` |
| Heap of an unconnected in-memory client with 4 contacts | 26 kB | `Memory` |
