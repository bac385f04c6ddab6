// Package browsersocket gives a WebAssembly module a browser's WebSocket as a net.Conn. It is the client's side of package wstunnel.
//
// The WebSockets are on another thread, in the socket worker: internal/app/webui/worker/sockets.js. That sends each write at the time
// that Conn.HoldWrites sets, and records when data arrives, however busy the module's only thread is.
//
// journal/web-transport.md says why it does not use the WebSocket library's port to WebAssembly.
package browsersocket
