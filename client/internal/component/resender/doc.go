// Package resender asks contacts for undecryptable envelopes and for history, and answers their requests.
//
// Invariants:
//   - Requests and answers bypass the ratchet, and never cause further requests.
//   - A returned payload is verified against the head in the mailbox, so it keeps its ID and stays reportable.
package resender
