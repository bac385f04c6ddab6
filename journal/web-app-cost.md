# The web app's download, memory and idle CPU

**Problem.** The first download was 8.1 MB, and the renderer had 415 MB after a join and 700 MB at its peak, for no known reason. The targets are 4.5, 250 and 350 MB.

## Where it went

| Part | Size | How it was found |
| --- | --- | --- |
| Chromium's own mapped code | 125 to 135 MB of the resident size | `smaps` |
| Argon2id, and scrypt after a backup | 64 and 256 MB, for good, because linear memory never shrinks | `smaps` |
| V8 optimizing SQLite's interpreter and parser, which are single functions of 500 and 370 KB | 300 MB of the peak | With `--liftoff-only`, the peak fell from 739 to 404 MB |
| The module's bytes, twice | 2 × 33 MB | `smaps` |
| SQLite, which is translated from C to Go | 6.9 of 21.3 MB of code | The name section |
| The runtime's tables for stack traces, and for finding functions | 10 of 12.5 MB of data | The data section |

No unneeded package mattered: the largest candidates, `regexp` and `x/text`, have about 0.1 MB when compressed.

## Each change's own gain

Each row omits one change. Sizes are the module's with `brotli -q 9`; the build's quality 11 is 14% smaller. Memory is from `BenchmarkWebAppCost`, in one run unless a range is given. All figures are in MB.

| Build | Download | At rest | Peak of a start | Peak of a join | After a backup |
| --- | --- | --- | --- | --- | --- |
| All changes | 4.39 | 264 to 265 | 372 to 373 | 409 to 425 | 263 to 264 |
| With SQLite's bounds checks | 4.82 | 278 | 829 | 811 | 279 |
| Without `wasmtrim` | 5.88 | 276 | 395 | 400 | 278 |
| Without only its rewriting of jumps | 4.72 | 268 | | | 266 |
| With keys derived in the client's instance | 4.39 | 351 | 467 | 467 | 620 |
| With the module compiled by the client's worker | 4.39 | 265 | 417 | 474 | 266 |
| None | 6.63 | 372 to 373 | 667 to 682 | 682 to 692 | 638 to 640 |

Brotli alone took the download from 8.1 to 5.6 MB. A join also derives its key once instead of twice.

**The costs.** Without bounds checks, a memory fault in SQLite could reach the Go heap, as it could in any C program. Its input is the client's own encrypted file and a few fixed statements.
Stack traces keep only the functions' names. `wasmtrim` depends on the layout of Go's tables: it checks what it can and fails the build, and a test runs a trimmed program.

## Wrong guesses, and what was dropped

- I expected direct forward branches to lower the peak. They only shrink the code, and **with bounds checks the trimmed module peaks higher than the original**. V8 needs about 250 bytes for each byte of a function.
- Removing unreachable targets from each function's resume table lowered the peak by about 40 MB in one run. It does not reach the target, and a mistake would resume a goroutine at a wrong instruction.
- Disabling inlining in SQLite made the module larger.
- `WebAssembly.compile` on a buffer that is then detached still left the second copy.
- I assumed that the functions' data directly follows their table. It did in some builds only, which the check of the inline trees caught. Its address now comes from the runtime's `moduledata`.
- `VmHWM` fell between readings, so the benchmark polls it.

## What remains

| Miss | Next step |
| --- | --- |
| Memory at rest and at the peak | SQLite as its own WebAssembly build, instead of through Go. It needs a second binding of the encrypting VFS |
| Idle CPU. Half of the client's is X25519 for cover, and a sixth is signature checks | WebCrypto's X25519 is 7 times faster. `crypto/hpke` takes no external key exchange for a sender, so members would have to run the project's own key schedule |
| The start, which was measured only on an overloaded machine. At a load average of 40, four starts without drawing the chat list took 1.4 to 2.0 s, of which Argon2id and its worker took 0.7 to 1.0 s | Start that worker with the page, or use a C build of Argon2id in it |
