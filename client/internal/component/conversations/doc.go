// Package conversations stores the conversations, their authors, their events and gaps, and the notices.
//
// Invariants:
//   - Every conversation is in memory, hidden ones included. Each has exactly one of a contact and a group.
//   - There is at most one notice of each kind for each conversation.
package conversations
