# The browser's transport and store

**Problem.** Members have phones, and the client needed TCP, files and file locks. A prototype had run it as WebAssembly in Chromium, through a separate bridge process, and without a Content-Security-Policy.

## Where WebSockets end

| Option | Verdict |
| --- | --- |
| A bridge or reverse proxy | One more party sees addresses and times, and the entry's limits see one source |
| `http.Server` in the entry | It accepts, runs TLS and parses a request before the entry's limits see the connection, so it would need a second set of limits |
| **A `net.Conn` that upgrades at its first read, from a listener merged with the TCP one** | Chosen. The member port did not change: its tables, handshake gate and Hello deadline cover the outer TLS and the upgrade |

After `Hello` the port limits only frames of payload, and not pings or empty frames. So the tunnel has its own credit: 48 KiB, and 4 bytes for each byte of payload.

The first tunnel hid its descriptor from `netpoll`, so each cost a goroutine and several buffers. The poller's socket now lies below the tunnel: see [the servers' cost](server-cost.md#websockets). The port's read limit then counts the tunnel's framing too.

The client keeps identifying replicas by `public_address`, and maps that to the URL only when it dials. That left the choice of shards, home replicas and fronts untouched. An invite code has two URLs and not four, because every member's code carries them.

## The client's WebSocket

The server first used coder/websocket. Its port to WebAssembly (v1.8.15, `ws_js.go`) was rejected after reading it: it links `net/http`, queues received messages without a bound, blocks in `Close` until the peer answers, and can drop messages that arrived just before a close, such as a refusal. `browsersocket` has its own `net.Conn` instead.

The programs link only gobwas/ws, through `wstunnel`. coder/websocket stays as the independent peer in that package's tests.

## The store

The alternatives were a SQLite VFS on the origin private file system, or Node's `fs` interface, which Go's `syscall` package calls. The second also serves the key file, the markers and `durable`, so the store has one implementation.

- Operations on paths run in sequence. Two concurrent opens of one file would otherwise both ask for its exclusive handle.
- **A wrong guess:** that `ENOSPC` would reach the page through SQLite's error. It did when the quota was full at the start. After 87 queued texts it did not: the library keeps only the last system error, and the rollback's successful calls clear it. The file wrapper now returns `SQLITE_FULL`, and the store attaches `ENOSPC`.
- Lowering the quota does not stop writes at once, because Chromium reserves space for an open file. The first version of the test therefore covered only the start.
- 20 kills of the browser and its renderers during continuous commits lost no confirmed write. A kill is no power loss: the kernel's cache survives it.

## Size and memory

The module has 33.0 MB, 7.9 MB with gzip, and 6.4 MB with `brotli -q 9`. Without `net/http` it is no smaller than the prototype's 32.8 MB, so that package was not a large part. The server offers only gzip, which the standard library has. A build from another directory with an empty Go cache was identical.

The renderer peaks at about 700 MB during a join, as in the prototype. The cause is not known. A join runs Argon2id with 64 MiB twice, and linear memory never shrinks, but that explains only a part.

Later entries cover [the size and the memory](web-app-cost.md), [send times](web-send-timing.md) and [updates](web-updates.md).
