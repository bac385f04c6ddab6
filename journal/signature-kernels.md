# A signature per onion

## Problem

With `commitment_batch` 1, each hop signs once per onion. Its forward work rose to 0.21 X, against a target of 0.22 X. A profile
showed that over half of a signature's time was outside the curve: five SHA-512 blocks, and the library's conversions of scalars
to Montgomery form. The entry also spent 253 doublings per onion on a member key that it had seen half a second before.

The machine is that of [curve-kernels.md](curve-kernels.md). Its host was busy: on reserved cores, identical runs differed by 1.6x,
and the vector kernels slowed more than X did. Separate runs of two binaries often hid a gain of 15%. Linking the old and new
packages into one program, and alternating calls of under a millisecond, gave repeatable ratios.

## Results

Medians of 600 alternating calls with 128 items, in two runs, in µs per item. X was 53 and 44 µs.

| Operation | Before | After | Multiplier bound |
| --- | --- | --- | --- |
| Sign | 3.45, 2.78 | 1.73, 1.44 | 0.41 |
| Verify, key seen before | 7.28, 6.23 | 3.92, 3.34 | 1.6 |
| Ladder and key schedule | 4.84, 4.15 | 4.57, 4.01 | 2.23 |
| Commit and mask | 4.00, 3.14 | 2.32, 1.85 | 0.41 |

A whole hop (`BenchmarkCommitmentBatch/1`, 15 alternating runs, median X 60 µs) went from a median of 12.5 µs (9.4 to 14.2) to
10.5 µs (8.0 to 13.6). That is 0.18 X, and 0.22 X in the worst run. The ladder is 42% of it, and signing is 18%.

Each change alone, from separate runs:

| Change | Without | With |
| --- | --- | --- |
| SHA-512 in eight lanes, from the generator of SHA-256 (signing, medians of 5) | 3.3 µs | 2.1 µs |
| Barrett reduction in place of the library's scalars (from profiles) | 0.7 µs | 0.3 µs |
| A single signature's 52 windows divided among the lanes (minimums) | 10.8 µs | 8.0 µs |
| A cached comb table per public key (`VerifyTags` of 64, medians of 5; includes the first two changes) | 8.4 µs | 4.8 µs |

## The key cache

A comb has 16 entries and 2 KB, and leaves 64 doublings. Every verification uses one, so a cached and an uncached key pass
through the same equation, and the entry and moderation cannot disagree. The costs:

- A key's first verification takes 12 µs in a batch, where it took 8. Joins pay this. A report pays it once and gains five times.
- Moderation caches no member key, because a hit is [observable](review-cryptography.md#third-review-after-the-speed-work).
- The cache holds up to 65,536 keys, or 135 MB. It evicts an arbitrary key, because members recur in a cycle, for which LRU never hits.

## Against Onion Franking's MAC trailer

`BenchmarkTrailerSchemes` in `franking` builds the paper's base scheme from Hush's primitives, with a 32-byte context and SHA-256 as
its checksum. Medians of 5, in µs per message. The MAC trailer's hops are not batched. Hush's include the entry's signature check
and envelope. Recipient and moderation take one message at a time, with cached keys.

| Trailer | Bytes | All five hops | Recipient | Moderation |
| --- | --- | --- | --- | --- |
| MAC | 128 | 0.85 | 2.6 | 1.1 |
| `commitment_batch` 1 | 485 | 17.3 | 44 | 80 |
| 4 | 805 | 11.2 | 45 | 72 |
| 8 | 965 | 9.0 | 48 | 67 |
| 16 | 1,125 | 10.3 | 56 | 71 |

Runs differed by 30%, so the order of 8 and 16 is noise. For 16 µs and 357 bytes more than the MAC trailer, no operator can frame a
member, every hop attests, and a recipient knows that a message is reportable.

## Judged on paper only

| Option | Why not |
| --- | --- |
| Windows of 6 bits for signing | Nine fewer additions, but each constant-time selection reads twice as much: no net gain |
| Five teeth per comb | Saves 0.3 µs per verification, and doubles the cache |
| Half-size scalars by lattice reduction, with no cache | Leaves 128 doublings, and the reduction does not vectorize |
| An addition chain for the hop's fixed X25519 scalar | Not constant-time. The ladder is at 75% of its bound and is unchanged |
| Expanding a hop's signing key once | Saves under 0.1 µs once SHA-512 runs in lanes |
| Dividing a single onion's last two products among the idle lanes | About 2 of 46 µs. A client builds two onions a second, and the load generator batches |
