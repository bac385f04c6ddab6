// Package kernels decides whether this process uses the project's own cryptographic implementations.
//
// They are off by default, so that a member's secrets pass only through library code. They make batches
// several times as fast, so a node and the load generator turn them on. See journal/curve-kernels.md.
package kernels

import "sync/atomic"

var isEnabled atomic.Bool

// Enable turns the kernels on for the rest of the process. It changes no result.
func Enable() { isEnabled.Store(true) }

// AreEnabled reports whether Enable has been called.
func AreEnabled() bool { return isEnabled.Load() }
