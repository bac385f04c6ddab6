// Package payloads builds and seals the payloads that envelopes carry. It has no state.
//
// Invariant:
//   - A text is always franked as the first content of a franking.Pair, so a report does not show whether it is of a post.
package payloads
