# The kernel of live reads

## Problem

Each of hops 1 to 4 multiplies four bit vectors by a table for every session and round: 800,000 products a second at the burst, over up to 1,536 rows of 1,088 bytes.
XORing the selected rows reads 836 KB for each product, and its addresses reveal the vector to anything that shares the cache. No maintained Go module does this.
`klauspost/reedsolomon` has GFNI kernels, but ignores a custom matrix above 256 shards.

## Options

A model in C came first, on one idle Zen 5 core, with 1,408 rows of 1,024 bytes. The times are for one product.

| Method | Batches of 8,192 | Of 512 | Of 64 |
| --- | --- | --- | --- |
| XOR of the selected rows, AVX2 | 20 µs | | |
| Four Russians, AVX2 | 7.5 µs | | |
| GFNI | 3.2 µs | 5 µs | 16 µs |

That kernel needs large batches, which a front cannot wait for. `internal/crypto/xorpir` instead makes the *rows* the 8 × 8 bit matrices. A segment is transposed once, in 0.2 ms for 128 rows,
and is then used for up to 32 rounds. One `VGF2P8AFFINEQB` gives 8 bytes of 8 products over 8 rows, and the sums stay in registers for a whole pass over the table.

`BenchmarkXORProducts`, in µs for one product, best and worst of three runs. Other jobs kept the load at 50 on 32 threads, so most cores were shared.

| Backend | 512 rows, 64 vectors | 1,536 rows, 16 vectors | 64 vectors | 512 vectors |
| --- | --- | --- | --- | --- |
| GFNI | 0.27 to 0.48 | 1.7 to 2.5 | 1.4 to 1.7 | 1.7 to 1.8 |
| AVX2 | 2.6 to 3.1 | 5.8 to 7.2 | 5.4 to 7.2 | 5.0 to 6.7 |
| Portable | 5.8 to 6.1 | 48 to 54 | 11 to 13 | 13 to 16 |

The roofline for GFNI is 3,264 affine instructions for a product of 1,536 rows, and half as many three-way XORs. At two affine instructions a cycle and 3.5 GHz, that is 0.47 µs on a core of its own.
The kernel takes three times that on a shared core, where the 1.7 MB table also exceeds the level 2 cache; a table of 512 rows takes 1.7 times its bound. A session's four products are a quarter of
what it costs a worker, and [moving its bytes](live-reads-servers.md#where-the-time-goes) is over half, so tuning stopped here.

## Constant time

The usual Four Russians method builds tables from the rows, and indexes them with the vector, which is the secret. The portable backend exchanges the operands: it builds parity tables from 64 vectors, and indexes
them with the public rows. No backend branches on a vector or derives an address from one. The price is that the portable backend always works on 64 vectors, so 16 cost as much.

## Full batches with AVX2

Without GFNI, the products were 7.5% of the servers' samples on `normal`, and 85% of that work was in batches of over 224 vectors. The nibble kernel takes 5.5 operations for 8 rows and 256 bits of product.
The portable backend's method takes one, if a register holds a bit of each of 256 vectors. It costs as much for fewer vectors, so it runs only from 160. A test compares it with the portable backend.

| µs for one product, in batches of 256 | Nibbles | Parities |
| --- | --- | --- |
| Machine B, 512 rows | 2.12 to 2.16 | 1.18 to 1.30 |
| Machine B, 1,536 rows | 5.3 to 6.2 | 3.4 to 3.7 |

The estimate was 2 to 2.5 times as fast, which a Xeon with a level 1 cache of 48 KB reached. Machine B has 32 KB, which the four tables fill, and gains 1.6 to 1.8 times. Fewer tables in a pass were not tried.

## What went wrong

In the first profile of a worker, the AES kernel took as long as the multiplication. It was the first to touch each chunk's new buffer of vectors, and the time was page faults. The buffer now comes from a pool.
