// Package sender queues this member's texts and its display name.
//
// Invariants:
//   - A text's row and its outbox entry are stored in one transaction.
//   - A held text is sent with its original envelope, so a recipient who has it drops it.
package sender
