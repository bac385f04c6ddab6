// Package browsersocket gives a WebAssembly module a browser's WebSocket as a net.Conn. It is the client's side of package wstunnel.
//
// journal/web-transport.md says why it does not use the WebSocket library's port to WebAssembly.
package browsersocket
