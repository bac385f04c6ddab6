// Package requests stores the unanswered requests to become a contact or to join a group.
//
// Invariants:
//   - A member has at most one for each conversation, and its newest message determines the answer.
//   - A quota bounds what one member can store.
package requests
