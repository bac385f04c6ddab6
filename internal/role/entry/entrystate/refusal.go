package entrystate

import "hushmarket.example/hush/internal/protocol/hushpb"

// Refusal is an error that is reported to the member.
type Refusal struct {
	Reason     hushpb.Refusal_Reason
	detail     string
	suspension *hushpb.Sanction
}

// The refusals of [Shard.FindOutcome]. All but ErrOutcomeUnknown mean that the submission is not in the round.
var (
	ErrRoundSealed      = NewRefusal(hushpb.Refusal_REASON_ROUND_CLOSED, "the round is sealed")
	ErrQuotaReached     = NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the round is full")
	ErrPeakQuotaReached = NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the round has no more capacity for catch-ups")
	ErrSlotLimit        = NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the submission exceeds the member's slot limit for the round")
	ErrStaleDirectory   = NewRefusal(hushpb.Refusal_REASON_STALE_DIRECTORY, "the round runs under another directory")
	ErrOutcomeUnknown   = NewRefusal(hushpb.Refusal_REASON_UNAVAILABLE, "this replica cannot tell whether the submission is in the round")
)

// NewRefusal returns a Refusal whose message is detail.
func NewRefusal(reason hushpb.Refusal_Reason, detail string) *Refusal {
	return &Refusal{Reason: reason, detail: detail}
}

// FindRefusal returns nil unless the member is suspended.
func (l *SuspensionList) FindRefusal(member MemberKey) *Refusal {
	standing := l.FindStanding(member)
	if !standing.GetSuspended() {
		return nil
	}
	return &Refusal{hushpb.Refusal_REASON_SUSPENDED, "a moderator has suspended the member", &hushpb.Sanction{Reason: standing.SuspensionReason, Contact: l.Contact}}
}

func (r *Refusal) Error() string { return r.detail }

// BuildFrame returns the frame that refuses a submission to round, or ends the connection if round is 0.
func (r *Refusal) BuildFrame(round uint64) *hushpb.ServerFrame {
	return &hushpb.ServerFrame{Refusal: &hushpb.Refusal{Round: round, Reason: r.Reason, Detail: r.detail, Suspension: r.suspension}}
}
