package entry

import (
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

type refusal = memberlink.Refusal

// The refusals that do not follow from the replicated state.
var (
	errRoundNotOpen = memberlink.NewRefusal(hushpb.Refusal_REASON_ROUND_CLOSED, "the round is not open on this shard")
	errQueueFull    = memberlink.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the admission queue is full")
	errSlotBudget   = memberlink.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the submission exceeds the member's daily slot budget")
	errFrameRate    = memberlink.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the connection exceeds its limit of frames or pending submissions")
	errJoinRate     = memberlink.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "too many join requests: try again in a minute")
	errReplaced     = memberlink.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the member has too many newer connections")
	errNoStandby    = memberlink.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "this replica has no capacity for a standby connection")
	errWrongShard   = memberlink.NewRefusal(hushpb.Refusal_REASON_WRONG_SHARD, "the topology assigns the member to another shard")
	errNotServing   = memberlink.NewRefusal(hushpb.Refusal_REASON_UNAVAILABLE, "this replica is recovering, partitioned or slow")
	errNoModeration = memberlink.NewRefusal(hushpb.Refusal_REASON_UNAVAILABLE, "moderation is unreachable: try again later")
	errInvalidFrame = memberlink.ErrInvalidFrame
	errInvalidSlots = memberlink.NewRefusal(hushpb.Refusal_REASON_INVALID, "a submission needs a positive round and 1 to 64 whole slots")
	errInvalidTag   = memberlink.NewRefusal(hushpb.Refusal_REASON_INVALID, "a tag signature is invalid")
)
