// Package composer numbers, encrypts or signs, and queues the payloads that this member sends.
//
// Invariants:
//   - A conversation's sequence numbers increase, also across a restore, because they keep pace with the rounds.
//   - A ratchet advances in the transaction that queues its envelope.
package composer
