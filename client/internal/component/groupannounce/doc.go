// Package groupannounce tells a group this member's name and author proof, and sends an admin's answers to requests. See
// docs/groups.md.
//
// Invariants:
//   - An author proof is valid for one version, so an announcement is written only on that version's channel.
//   - Only the admin who chose a group's name repeats it, because it is reportable against its sender (I2).
package groupannounce
