package entry

import "hushmarket.example/hush/internal/hushpb"

// refusal is an error that is reported to the member.
type refusal struct {
	reason hushpb.Refusal_Reason
	detail string
}

var (
	errRoundNotOpen   = &refusal{hushpb.Refusal_REASON_ROUND_CLOSED, "the round is not open on this shard"}
	errRoundSealed    = &refusal{hushpb.Refusal_REASON_ROUND_CLOSED, "the round is sealed"}
	errQuotaReached   = &refusal{hushpb.Refusal_REASON_OVERLOADED, "the round is full"}
	errSlotLimit      = &refusal{hushpb.Refusal_REASON_OVERLOADED, "the submission exceeds the member's slot limit for the round"}
	errQueueFull      = &refusal{hushpb.Refusal_REASON_OVERLOADED, "the admission queue is full"}
	errFrameRate      = &refusal{hushpb.Refusal_REASON_OVERLOADED, "the connection exceeds its limit of frames or pending submissions"}
	errJoinRate       = &refusal{hushpb.Refusal_REASON_OVERLOADED, "too many join requests: try again in a minute"}
	errReplaced       = &refusal{hushpb.Refusal_REASON_OVERLOADED, "the member has too many newer connections"}
	errStaleDirectory = &refusal{hushpb.Refusal_REASON_STALE_DIRECTORY, "the round runs under another directory"}
	errWrongShard     = &refusal{hushpb.Refusal_REASON_WRONG_SHARD, "the topology assigns the member to another shard"}
	errNotServing     = &refusal{hushpb.Refusal_REASON_UNAVAILABLE, "this replica is recovering or partitioned"}
	errOutcomeUnknown = &refusal{hushpb.Refusal_REASON_UNAVAILABLE, "this replica cannot tell whether the submission is in the round"}
	errNoModeration   = &refusal{hushpb.Refusal_REASON_UNAVAILABLE, "moderation is unreachable: try again later"}
	errInvalidFrame   = &refusal{hushpb.Refusal_REASON_INVALID, "the frame is too large, malformed or out of sequence"}
	errInvalidHello   = &refusal{hushpb.Refusal_REASON_INVALID, "the certificate or the signature in Hello is invalid"}
	errInvalidSlots   = &refusal{hushpb.Refusal_REASON_INVALID, "a submission needs a positive round and 1 to 16 whole slots"}
	errInvalidTag     = &refusal{hushpb.Refusal_REASON_INVALID, "a tag signature is invalid"}
	errSuspended      = &refusal{hushpb.Refusal_REASON_SUSPENDED, "a moderator has suspended the member"}
)

func (r *refusal) Error() string { return r.detail }

// buildFrame returns the frame that refuses a submission to round, or ends the connection if round is 0.
func (r *refusal) buildFrame(round uint64) *hushpb.ServerFrame {
	return &hushpb.ServerFrame{Refusal: &hushpb.Refusal{Round: round, Reason: r.reason, Detail: r.detail}}
}
