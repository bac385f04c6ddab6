// Package slots fills the slots of each round with the other components' reads and writes, and applies their results.
//
// Invariant:
//   - What is waiting decides only the content of the slots, and never their number or their times (I10).
package slots
