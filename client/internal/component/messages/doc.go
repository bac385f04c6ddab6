// Package messages stores texts, names and requests: the updates, the rows that cache them, the evidence and the expiry. See
// docs/history.md.
//
// Invariants:
//   - A row's position is computed from the stored updates, so the order of arrival does not matter.
//   - An ID is shown at most once. A deleted text leaves a tombstone.
//   - An incoming row has its evidence (I1), and both are erased together.
package messages
