package franking

import "fmt"

// Verdict is moderation's answer to a report. The zero value is not a verdict.
type Verdict uint8

// The verdicts. The values are part of the wire format. This package has no
// clock and no key store, so its caller decides VerdictExpired and VerdictUnavailable.
const (
	// VerdictVerified means that the chain, the tag and the sender's signature are valid.
	VerdictVerified Verdict = 1
	// VerdictRejected means that the report is forged, altered or not canonically encoded.
	VerdictRejected Verdict = 2
	// VerdictExpired means that the report was written after the report window.
	VerdictExpired Verdict = 3
	// VerdictUnavailable means that the verifier lacks a key. It is retryable, never final.
	VerdictUnavailable Verdict = 4
	// VerdictEntryFault means that the entry committed to an invalid envelope.
	VerdictEntryFault Verdict = 5
)

var verdictNames = map[Verdict]string{
	VerdictVerified:    "verified",
	VerdictRejected:    "rejected",
	VerdictExpired:     "expired",
	VerdictUnavailable: "unavailable",
	VerdictEntryFault:  "entry_fault",
}

// IsValid reports whether v is one of the five verdicts.
func (v Verdict) IsValid() bool { return verdictNames[v] != "" }

// String returns the verdict's name in snake case.
func (v Verdict) String() string {
	if !v.IsValid() {
		return fmt.Sprintf("Verdict(%d)", uint8(v))
	}
	return verdictNames[v]
}

// Outcome is the result of [Verifier.VerifyReport].
type Outcome struct {
	// Verdict is VerdictVerified, VerdictEntryFault or VerdictRejected. With
	// VerdictRejected, every other field is zero.
	Verdict Verdict
	// MessageID is equal for all reports of one message, whoever sends them.
	MessageID [32]byte
	Content   Content
	// Sender is the member key that signed the message. It is set only with VerdictVerified.
	Sender [32]byte
	// Commitments holds the verified commitment of each position.
	Commitments [HopCount]Commitment
}

// Commitment is a hop's signature over the root of a Merkle tree of trailers.
type Commitment struct {
	Root      [32]byte
	Signature [SignatureSize]byte
}
