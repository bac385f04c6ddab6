# The servers' cost with traffic classes

## WebSockets

`go test ./internal/net/wstunnel -run '^$' -bench Phones -benchtime 1x` has 3,000 phones, which each exchange 1.4 and 4.2 kB every 1.5 s. It omits the inner TLS.

| Transport | Server CPU for a frame | Memory for a connection |
| --- | --- | --- |
| TCP | 25 to 32 µs | 3 kB |
| A WebSocket above which `netpoll` ran goroutines | 156, 173 µs | 47 kB |
| **A WebSocket on the poller's socket** | 35 µs | 10 kB |

A poller interrupts a read in the middle of a frame. coder/websocket closes the connection after any read error, so the tunnel now uses the header parser and handshake of gobwas/ws, and replays a partial header.
