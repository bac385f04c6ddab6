// Package sendgate collects the facts about each outbox entry, and applies the verdict of package sendpolicy.
//
// Invariant:
//   - No envelope is written without a verdict for that slot. An action only changes the facts, and never searches the outbox.
package sendgate
