// Package resends stores the envelopes that did not decrypt, and each conversation's open resend request. Package resender sends
// those.
//
// Invariants:
//   - A request exists exactly while its conversation has unreadable envelopes, or lacks history.
//   - The number of stored heads is bounded. Further envelopes stay in the mailbox, and are read again.
package resends
