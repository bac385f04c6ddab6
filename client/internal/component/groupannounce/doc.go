// Package groupannounce tells a group this member's name, author proof and pinned texts, and sends an admin's answers to requests.
// See docs/groups.md.
//
// Invariants:
//   - An author proof is valid for one version, so an announcement is written only on that version's channel.
//   - Only its author repeats a group's name, description or pinned post, because each is reportable against its sender (I2).
package groupannounce
