// Package outbox holds the envelopes that are not yet stored in their mailboxes (I7), and retains the stored ones for retransmission.
// See docs/sending.md.
//
// Invariants:
//   - An attempt is durable before it is sent, and a fragment is stored at most once.
//   - A text fails or is cancelled only with proof that no recipient shows it. Without proof it is held.
package outbox
