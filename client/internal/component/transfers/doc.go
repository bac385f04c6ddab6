// Package transfers uploads and downloads the renditions of files, and sends the cover uploads. See docs/attachments.md.
//
// Invariants:
//   - A download gets only the read slots that every other flow leaves idle, so it changes no traffic (I10).
//   - Each page and each acknowledgement is durable, so a transfer resumes where it stopped.
//   - A report's copy replaces a cover upload, unless the member asks for it at once.
package transfers
