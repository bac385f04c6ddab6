// Package grouprepair retransmits and renews a group's posts and changes, and reads the channels that a loss affects. See
// docs/groups.md.
//
// Invariants:
//   - A retransmitted post has the bytes of its original, so a member who has that drops it.
//   - A post is written again only for members who were entitled to the original.
package grouprepair
