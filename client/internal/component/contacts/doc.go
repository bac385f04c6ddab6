// Package contacts is the protocol between two contacts: requests, offers, acceptance, names, timers, blocks and deletion. See
// docs/conversations.md.
//
// Invariants:
//   - A conversation's ID and channels depend only on the two members' permanent keys.
//   - Declining, deleting and blocking tell the other member nothing, so a deleted contact keeps its keys.
//   - A client that may have missed the contact's state sends its own, and asks for the contact's.
package contacts
