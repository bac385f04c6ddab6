# Cryptography without AVX-512

## Problem

Zen 3 servers and most laptops have no IFMA. With a signature per onion and library cryptography, a hop took 1.4 X there, against
Vuvuzela's 0.9 X. The goal was 0.45 X.

All figures are from the Zen 5 machine of [curve-kernels.md](curve-kernels.md) with `GODEBUG=cpu.avx512f=off`. No processor that
lacks AVX-512 was measured.

## Design

The generator has one copy of the ladder and the Edwards formulas, over two field backends. The AVX2 backend computes four lanes in
radix 2^25.5, twice per call. It converts from and to the IFMA layout at each kernel's boundary, so the tables and all Go code are
shared. The generator proves the limb bounds of both. Batches under five go to the libraries, because eight lanes cost more.

avo can allocate a register above 15, or pick an instruction form that only AVX-512 has, and a machine with AVX-512 would run the
result. So the generator refuses such output.

## Results

| Operation | Library | Kernel |
| --- | --- | --- |
| X25519 (CIRCL) | 0.6 X | 0.40 X |
| X25519 with a table, for the generator point | 26 µs | 5.7 µs |
| Sign | 31 µs | 7.6 µs |
| Verify, key seen before (the library's batch equation) | 39 µs | 23 µs |
| Verify, new key | 39 µs | 43 µs |
| HPKE key schedule, with two interleaved SHA-NI lanes | 3.3 µs | 1.2 µs |
| AES-CTR of 800 bytes with key setup, with AES-NI | 0.53 µs | 0.13 µs |
| AES-GCM open of the same | 0.74 µs | 0.61 µs |
| Building an onion's layers, in a batch; alone | 384 µs; 390 µs | 84 µs; 166 µs |
| **One hop** (medians of three alternating runs, each iteration divided by an adjacent X) | 1.36 to 1.42 X | **0.60 to 0.64 X** |

Divided by the X of a separate benchmark, a hop took 0.53 to 0.86 X in 12 runs. The goal is missed. A ladder step is 2,020 vector
operations for four lanes. At four per cycle that is 0.26 X, and a signature and the symmetric work bring the bound to about 0.41 X.
The ladder reaches 70% of its bound.

## Wrong guesses

- The first multiplication took every second operand from memory, on the guess that the arithmetic units were the limit. The
  loads were: about 1,400 per step, at two per cycle. Sharing each load between two rows took the ladder from 17.3 to 14.6 µs (minimums).
  The minimum of a point doubling rose from 420 to 525 ns, for no reason that was found; its median did not.
- The estimate for the ladder was 11 µs. Elements do not fit in 16 registers, so every result passes through the stack.

## Judged on paper only

| Option | Why not |
| --- | --- |
| Karatsuba on even and odd limbs | 12% fewer operations per product, but 19 times a sum of differences exceeds 32 bits |
| Floating-point FMA with 12 limbs | 144 multiplier instructions in place of 109 |
| A separate element layout for AVX2 | Saves about 6% of a point addition and nothing in the ladder, and needs a second copy of the Go code |
