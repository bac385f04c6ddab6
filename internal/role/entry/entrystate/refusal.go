package entrystate

import (
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

// The refusals of [Shard.FindOutcome]. All but ErrOutcomeUnknown mean that the submission is not in the round.
var (
	ErrRoundSealed    = memberlink.NewRefusal(hushpb.Refusal_REASON_ROUND_CLOSED, "the round is sealed")
	ErrQuotaReached   = memberlink.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the round is full")
	ErrSlotLimit      = memberlink.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the submission exceeds the member's slot limit for the round")
	ErrStaleDirectory = memberlink.NewRefusal(hushpb.Refusal_REASON_STALE_DIRECTORY, "the round runs under another directory")
	ErrOutcomeUnknown = memberlink.NewRefusal(hushpb.Refusal_REASON_UNAVAILABLE, "this replica cannot tell whether the submission is in the round")
)
