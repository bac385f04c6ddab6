// Package receive turns indexes and records into envelopes, and passes each to the component for its kind of channel.
//
// Invariants:
//   - A record's effects and the advance of its cursor are in one transaction, so a crash neither loses nor repeats it.
//   - An invalid envelope changes no conversation, so its sender can repeat it.
package receive
