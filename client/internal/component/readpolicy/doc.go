// Package readpolicy decides which channels may be read, which record is next, and what a group's unread records hold back.
//
// Invariants:
//   - It changes nothing. Each answer follows from the cursors, the clock and the conversation.
//   - A record that must wait stays in its cursor, and is never dropped.
package readpolicy
