//go:build race

package entry_test

import "testing"

// With several clusters in one process, the race detector slows nodes so much that they never become ready.
func init() { markParallel = func(*testing.T) {} }
