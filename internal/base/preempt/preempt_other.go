//go:build !js

// Package preempt bounds how long a goroutine holds the only thread of a WebAssembly module, whose runtime cannot interrupt it.
package preempt

// Yield lets the timers, the other goroutines and the browser's events run, if they have waited for a time slice. Call it in work
// whose duration depends on a conversation. Outside a browser it does nothing.
func Yield() {}
