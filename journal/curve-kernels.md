# Vectorized X25519 and Ed25519

## Problem

With library cryptography a hop spent 96 µs per onion, about 1.5 X (X is one `crypto/ecdh` operation), against a target of
0.22 X. Building an onion took 660 µs, so generating 200,000 a second needed 130 cores.

All figures are from one core of a shared Zen 5 VM at about 3.2 GHz, with Go 1.26.8. It has no cycle counter, and X ranged
from 40 to 82 µs with the load on the host. Kernel figures are minimums of 600 interleaved samples, at X = 40 to 47 µs.

## Roofline

Measured per 512-bit instruction: IFMA and `VPMULLQ` 0.16 ns (two per cycle; IFMA latency is 4 cycles), additions 0.08 ns,
shifts 0.16 ns on other ports than the multipliers. In radix 2^51, a multiplication needs 55 multiplier instructions and a squaring 35.

| Operation | Multiplier instructions for 8 lanes | Bound | Measured | Share of the bound |
| --- | --- | --- | --- | --- |
| Ladder, per input | 255 × 437 | 2.23 µs | 2.96 µs | 75% |
| Point doubling, 8 lanes | 313 | 50 ns | 64 ns | 78% |
| Mixed point addition, 8 lanes | 395 | 63 ns | 80 ns | 79% |

## What each choice gains

| Choice | Without | With |
| --- | --- | --- |
| 8-lane ladder in place of CIRCL, in `BenchmarkMixForward` (minimums) | 38.0 µs | 6.5 µs |
| One inversion (3.2 µs) per 128 inputs, not per 8 (computed from its time) | 0.40 µs per input | 0.03 µs |
| Edwards table in place of the ladder, for the generator and hop keys | 3.16 µs | 0.86 µs |
| Recoding eight scalars in the bytes of one `uint64` (fixed-base time over ladder time) | 0.26 to 0.29 | 0.24 to 0.25 |
| One equation per lane in place of the library's random linear combination, 64 valid tags (medians) | 39 µs | 8.1 µs |
| The same with one invalid tag among them | 117 µs | 7.8 µs |

A table takes 200 µs to build and 100 KB, and a hop key lasts an hour, so the `onion` package caches tables. A window has 16
entries because one `VPERMT2Q` selects among 16 limbs for all lanes, in constant time. A full onion, with seed derivation and
signature, now takes 28 µs (median; 24 to 34), or about 6 cores for 200,000 a second.

Products stay uncarried until they feed a multiplication, which leaves 11 carry passes per ladder step. IFMA silently ignores
operand bits above 52, and random tests would practically never reach an overflowing limb. So the generator tracks a bound for
every value and refuses to emit code that could overflow, and a test sets limbs to their bounds directly.

## What failed

- **Interleaving multiplications.** A list scheduler in the generator, with windows of 30 to 200 instructions, gave 3.00 to
  3.74 µs against 2.96 µs for emitting independent multiplications one after another. The guess that instruction order caused
  the last 25% was not confirmed, and the scheduler was dropped.
- **Shifts and additions for the factor 19,** to free the multipliers: 3.13 µs for two limbs, 3.56 µs for all five (in a
  slower period, X = 48 µs). No gain. `VPMULLQ` is slower on Intel processors, which were not measured.
- **Memory operands in place of loads:** no gain.
- avo treats the destination of a masked `VPBLENDMQ` as an input, so a fresh destination is live from the function's start and
  register allocation fails. The generator copies one operand first.
- Without IFMA, trying the batch equation on a report's five signatures raised the cost of a forged chain from 104 to 632 µs.
  Batches under eight are now verified one by one.

## Judged on paper only

| Option | Why not |
| --- | --- |
| Vectorized multi-scalar batch verification | Faster for valid batches, but any member can force the slow path with one bad signature, and it does little for a report's five |
| Radix-64 tables | 17% fewer additions, but six tables would fill the 1 MB L2 cache |
| The sender's signature in the same call as the five hop signatures | Saves about 60 µs per genuine report, but opens the envelope before the chain is verified |
| NEON kernels | Another field implementation to review. AVX2 was first rejected for that reason too: see [avx2-kernels.md](avx2-kernels.md) |

[signature-kernels.md](signature-kernels.md) has the later work on signing and verification.

Constant time rests on construction: no kernel branches on lane data or derives an address from it. It has not been tested statistically.

## Members use libraries

Every process used these kernels, so a member's identity key and onion secrets passed through unaudited assembly, for a saving that one member cannot notice:
a client builds two onions a second. The kernels are now off unless a process calls `kernels.Enable`, which a node and the load generator do. Without it, senders use `crypto/hpke`,
and the rest `crypto/ed25519`, `crypto/cipher`, `crypto/hmac` and CIRCL. A build tag would have needed two binaries. The cost is that simulated members use less CPU than real ones.
