// Package heapfloor makes a node with a small heap collect garbage less often.
//
// A round's buffers are large next to such a heap, so it would be collected several times a second. Each collection
// wakes every core, and empties the pools of those buffers. journal/server-cost.md has the gain.
package heapfloor

import "os"

// ballastSize is the garbage that a node may hold beyond the size of its live heap.
const ballastSize = 64 << 20

// ballast counts toward the heap goal. It is never touched, so it is not resident.
var ballast []byte

// RaiseHeapGoal has no effect if the operator has set GOGC or GOMEMLIMIT. Call it before anything else frees a large block.
func RaiseHeapGoal() {
	if ballast == nil && os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		ballast = make([]byte, ballastSize)
	}
}
