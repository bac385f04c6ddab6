// Package groupintents proposes this member's changes to a group, ends them once the group has decided, and moves it from version to
// version.
//
// Invariants:
//   - An intent is stored until it has an outcome, and at most one proposal is in the outbox.
//   - A change takes effect only when this member reads it from the channel, as every other member does.
package groupintents
