// Package eraser deletes what every table holds of a conversation.
//
// Invariant:
//   - A table whose keys start with a conversation's ID must be listed here, or be erased with the membership.
package eraser
