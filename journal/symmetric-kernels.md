# SHA-256 and AES for single-use keys

## Problem

Once X25519 took 3 to 5 µs ([curve-kernels.md](curve-kernels.md), which also describes the machine), symmetric cryptography
was the larger part of a hop's work, and the total sat at the 0.22 X target with no margin. The HPKE key schedule is 26 SHA-256
compressions per onion. Every AES key is used once, and `crypto/cipher` allocates over 1 KB for each.

## Options

`BenchmarkMixForward` with one change removed at a time: 15 alternating runs at a load average of 24 to 62, µs per onion.

| Version | Minimum | Median | Maximum |
| --- | --- | --- | --- |
| X, for scale | 47.9 | 62.1 | 70.7 |
| All changes (chosen) | 7.1 | 9.5 | 11.7 |
| One serial hash per input chunk, not one lane per element | 8.1 | 10.9 | 12.3 |
| `crypto/cipher` in place of the VAES kernels | 9.1 | 13.4 | 15.7 |
| SHA-NI everywhere in place of 16 lanes | 10.3 | 14.3 | 16.1 |
| Without AVX-512 (3 earlier runs, median X 64.6) | 46.3 | 52.6 | 58.8 |
| Library cryptography, as in `baseline` (the same 3 runs) | 73.9 | 95.8 | 118.0 |

Divided by the X of the same iteration, the chosen version took 0.11 to 0.20 X, median 0.15 X.

The primitives, in single runs:

| Operation | Library primitive | Kernel |
| --- | --- | --- |
| AES-CTR of 800 bytes, with key setup | 1,081 ns, 1,024 bytes allocated | 78 ns |
| AES-GCM open of 800 bytes, with key setup | 1,468 ns, 1,280 bytes allocated | 352 ns |
| SHA-256 of 500 bytes | 520 ns | 188 ns |
| HPKE key schedule, allocation-free in both | 2,835 ns | 1,169 ns |

The 16-lane hash breaks even with the [two-lane SHA-NI kernel](avx2-kernels.md) at about seven messages.

## Wrong guesses and costs

- The plan was to keep the standard AES modes, since the cipher itself is fast. Replacing them gained about as much as the
  16-lane hash. The cost is our own GCM to review. It supports one key size and no associated data, verifies before it
  decrypts, and is compared with `crypto/cipher` at every length below 1,100 bytes.
- `slices.Chunk` moved 13 KB of HPKE contexts to the heap on each call, and a helper that returned a 3-byte slice allocated once
  per leaf inside a closure. Both were found from allocation counts; their time gains were not measured separately.
- Half of the key schedule's time was Go code that assembles messages and extracts digests. The kernel now encodes the digests
  itself, and HMAC's outer blocks skip the message buffer. The guess was a gain of 0.7 µs. It was 0.3 (1.19 to 0.89 µs, medians of 5),
  because the 26 compressions take 0.5 µs on a busy host, not the computed 0.2.
- A seed's five mask seeds as one batch took a sender's derivations from 2.8 to 2.1 µs.
- Computing CTR's byte mask twice per vector, to share generator code with AES-NI, raised a reply layer from about 125 to 150 ns. It was undone.
