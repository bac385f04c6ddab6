// Package verifier checks franking, and is the only source of incoming messages.
//
// Invariant:
//   - It returns a message only if that is reportable against its author now (I1), and its sender has not delayed it.
package verifier
