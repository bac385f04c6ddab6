// Package recovery repairs a profile that is older than what it has sent and read: a restored backup, or copied files. See
// docs/profile.md.
//
// Invariants:
//   - A replay lasts from the time that the profile is known to be old until this run reads its own log entry, or has read
//     the log while a full mailbox refuses that entry.
//   - No sending key that another copy may have used is used again.
//   - A restored profile holds its outbox, its links and its name until the member confirms.
package recovery
