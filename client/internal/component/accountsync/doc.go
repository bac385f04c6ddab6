// Package accountsync writes the registers to the profile log, and makes the profile match them, whichever copy wrote them. See
// docs/profile.md.
//
// Invariants:
//   - One function applies a register, for local choices and replays alike. Applying it again changes nothing.
//   - Applying another copy's registers writes none.
//   - A conversation's keys are logged before its envelopes are written.
package accountsync
