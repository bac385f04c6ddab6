// Package reports files this member's reports, reads their answers, and backs them up for a restored profile.
//
// Invariants:
//   - A report is resubmitted until it has a verdict. Its state rests only on verified signatures.
//   - No write or probe names the reporter's bucket, and no two reports share a mailbox or a token.
package reports
