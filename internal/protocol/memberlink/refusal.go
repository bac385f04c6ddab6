package memberlink

import "hushmarket.example/hush/internal/protocol/hushpb"

// Refusal is an error that a server reports to the member.
type Refusal struct {
	Reason hushpb.Refusal_Reason
	Detail string
	// Suspension is nil unless Reason is REASON_SUSPENDED.
	Suspension *hushpb.Sanction
}

// NewRefusal returns a Refusal whose message is detail.
func NewRefusal(reason hushpb.Refusal_Reason, detail string) *Refusal {
	return &Refusal{Reason: reason, Detail: detail}
}

func (r *Refusal) Error() string { return r.Detail }

// BuildMessage returns the message that refuses a submission to round, or ends the connection if round is 0.
func (r *Refusal) BuildMessage(round uint64) *hushpb.Refusal {
	return &hushpb.Refusal{Round: round, Reason: r.Reason, Detail: r.Detail, Suspension: r.Suspension}
}

// BuildFrame is BuildMessage, in a frame.
func (r *Refusal) BuildFrame(round uint64) *hushpb.ServerFrame {
	return &hushpb.ServerFrame{Refusal: r.BuildMessage(round)}
}

// The refusals that member connections and live connections have in common.
var (
	ErrInvalidFrame = NewRefusal(hushpb.Refusal_REASON_INVALID, "the frame is too large, malformed or out of sequence")
	errInvalidHello = NewRefusal(hushpb.Refusal_REASON_INVALID, "the certificate or the signature in Hello is invalid")

	errClientOutdated = NewRefusal(hushpb.Refusal_REASON_UPGRADE_REQUIRED,
		"upgrade required: install the current release of Hush, which keeps your profile and sends its queued messages")
	errServerOutdated = NewRefusal(hushpb.Refusal_REASON_UNAVAILABLE, "this server runs an earlier release of Hush than the client")
)
