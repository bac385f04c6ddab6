package entry

import (
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

type refusal = entrystate.Refusal

// The refusals that do not follow from the replicated state.
var (
	errRoundNotOpen = entrystate.NewRefusal(hushpb.Refusal_REASON_ROUND_CLOSED, "the round is not open on this shard")
	errQueueFull    = entrystate.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the admission queue is full")
	errSlotBudget   = entrystate.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the submission exceeds the member's daily slot budget")
	errFrameRate    = entrystate.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the connection exceeds its limit of frames or pending submissions")
	errJoinRate     = entrystate.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "too many join requests: try again in a minute")
	errReplaced     = entrystate.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the member has too many newer connections")
	errNoStandby    = entrystate.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "this replica has no capacity for a standby connection")
	errWrongShard   = entrystate.NewRefusal(hushpb.Refusal_REASON_WRONG_SHARD, "the topology assigns the member to another shard")
	errNotServing   = entrystate.NewRefusal(hushpb.Refusal_REASON_UNAVAILABLE, "this replica is recovering, partitioned or slow")
	errNoModeration = entrystate.NewRefusal(hushpb.Refusal_REASON_UNAVAILABLE, "moderation is unreachable: try again later")
	errInvalidFrame = entrystate.NewRefusal(hushpb.Refusal_REASON_INVALID, "the frame is too large, malformed or out of sequence")
	errInvalidHello = entrystate.NewRefusal(hushpb.Refusal_REASON_INVALID, "the certificate or the signature in Hello is invalid")
	errInvalidSlots = entrystate.NewRefusal(hushpb.Refusal_REASON_INVALID, "a submission needs a positive round and 1 to 64 whole slots")
	errInvalidTag   = entrystate.NewRefusal(hushpb.Refusal_REASON_INVALID, "a tag signature is invalid")
)
