// Package files stores the attachments of messages, and the copies that reports hold. See docs/attachments.md.
//
// Invariants:
//   - A rendition is held only if it matches the digest and the type in its franked message (I1).
//   - A message's file is erased in the transaction that deletes its row, unless that transaction inserts the row again.
//   - At most maxDownloadCount files are downloading.
//   - TableFileCharges has the sums of the stored files' Charges. No download without a request raises one beyond its budget.
package files
