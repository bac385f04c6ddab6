// Package clock knows the network's time, and how far the member has followed the rounds. See "Time" in docs/sending.md.
//
// Invariants:
//   - No component reads another clock, and the time is constant within a transaction.
//   - The progress is stored with every other record, so it is never older than the cursors that it describes.
package clock
