// Package readers holds a reader for each channel that the member follows, with its cursors.
//
// Invariants:
//   - The readers follow from the conversations and links. Only their cursors are stored.
//   - A round without messages visits no reader.
//   - Live reads and the mix fill the same cursors, so a record is yielded once whichever way it came.
package readers
