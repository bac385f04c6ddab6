// Package rollback finds the rounds that the servers have lost, rewinds the cursors, and has the envelopes of those rounds
// retransmitted.
//
// Invariant:
//   - Only a signed index, together with an authentic reply or an accepted loss, starts a recovery.
package rollback
