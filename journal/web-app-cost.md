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

## Splitting the largest functions

After attachments and the organizers' tools, the peak was still 384 to 425 MB. The module links no image codec, and the download had grown by only 0.24 MB.

`--trace-wasm-compilation-times` showed the cause. V8 charges each return by the function's size, so it optimizes the largest functions after a few calls, at every start.
SQLite's two largest, of 240 and 196 KB, took 84 and 61 MB, and 1.7 and 1.3 s of CPU time. With `--liftoff-only`, the threads that compile used 0.4 to 0.5 s of a start, instead of 2.1 to 2.9.

Go compiles a function to a loop around a table of segments. So `wasmtrim` can move runs of about 12 KB of segments into functions of their own, and pass the locals between them in globals.

| Three runs each, in pairs, at load averages of 60 to 110 | Before | After |
| --- | --- | --- |
| Peak of a start | 384 to 422 MB | 319 to 325 MB |
| Peak of a join | 409 to 425 MB | 354 to 363 MB |
| Start to the chat list | 5.1, 2.9, 3.3 s | 3.8, 2.8, 3.0 s |
| CPU time of the compiling threads until the chat list, with the split as the only change | 2.4 to 2.7 s | 1.2 to 1.4 s |
| 60,000 random SQLite operations in Node.js, two runs | 6.9, 5.6 s | 5.9, 5.9 s |

Those operations gave the same digest natively, unsplit and split. The package's test also splits nearly every function of a program, the runtime's included, at each segment.

The first three rows include one more change: the page starts its worker before its other modules have loaded. Alone, that changed the start from 6.0, 4.7 and 4.4 s to 5.6, 3.8 and 4.2 s.

| Rejected | Why |
| --- | --- |
| Argon2id from `hash-wasm`, in C | 0.41 to 0.65 s in Chromium, against Go's 0.74 to 1.17 s. I expected four times. A third of a second does not justify an opaque binary that sees the passphrase |
| The package `argon2id`, with SIMD | In Node.js it took 1.5 times as long as `hash-wasm` |
| Compiling all functions at once (`--no-wasm-lazy-compilation`, which a page cannot set) | The unlock took about 0.8 s less, the page's load 0.5 s more, and the renderer 70 MB more at rest |

## What remains

All figures are from the loaded machine.

| Miss | Its parts | Next step |
| --- | --- | --- |
| 275 MB at rest | Chromium's mapped files 135 MB, the module's bytes 26, linear memory 21, machine code 17. Go's live heap has 2 to 3 MB | Loading the data segments from a separate file would save at most 10 MB. SQLite as its own WebAssembly build needs a second binding of the encrypting VFS |
| A start of 3 s | Before these changes: the page's modules 0.7 s, compiling and initializing 0.6, Argon2id 1.0 to 1.2, opening the profile 0.6 to 0.9, and the first connection before the chat list 0.5 | Argon2id and opening alone exceed 1.5 s here. Opening is mostly first calls, which could overlap with Argon2id |
| Idle CPU, in a run with 3.7% | X25519 for cover 0.7, signature checks 0.2, the rest of the client 1.6 in 34 wake-ups a second, the socket worker 0.4, the browser's other threads 0.8 | WebCrypto's X25519 would save at most a fifth, and members would have to run the project's own key schedule. The target needs fewer wake-ups |
