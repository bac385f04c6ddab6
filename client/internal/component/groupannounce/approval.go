package groupannounce

import (
	"crypto/subtle"
	"slices"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A welcome takes a record, of which it needs a tenth. So an admin who approves several requests through one link first
// writes their welcomes together, without names, on a channel that all of its requesters read. Any holder of an admin's
// own link can flood that channel, so the separate welcomes follow. Only admins can write that of a shared link.

const (
	labelApprovalChannel             = "hush/v1/link/approval-channel\x00"
	labelApprovalTag                 = "hush/v1/link/approval-tag\x00"
	labelApprovalPad                 = "hush/v1/link/approval-pad\x00"
	ApprovalTagSize, ApprovalMACSize = 2, 16
	ApprovalSize                     = ApprovalTagSize + 32 + ApprovalMACSize
	// minApprovalCount is the fewest welcomes that are written both together and separately.
	minApprovalCount = 8
)

func DeriveApprovalKey(linkKey channel.Key) channel.Key {
	return symmetric.ComputeMAC(linkKey[:], []byte(labelApprovalChannel))
}

// DeriveApprovalPad takes the round of a version, which has one snapshot key, so a pad masks one value.
func DeriveApprovalPad(welcomeKey channel.Key, round uint64) (tag []byte, pad [32]byte) {
	digest := symmetric.ComputeMAC(welcomeKey[:], []byte(labelApprovalTag), schema.EncodeUint64(round))
	return digest[:ApprovalTagSize], symmetric.ComputeMAC(welcomeKey[:], []byte(labelApprovalPad), schema.EncodeUint64(round))
}

func EncodeWelcome(welcome *hushpb.GroupWelcome, answeringKey []byte) []byte {
	return hushpb.Marshal(&hushpb.Payload{AnsweringKey: answeringKey, Control: &hushpb.Payload_GroupWelcome{GroupWelcome: welcome}})
}

// sendApprovals takes the intents whose members get the snapshot with snapshotKey, of a version of round.
// It returns the keys of the welcome channels that need no separate welcome.
func (w *Welcomer) sendApprovals(
	conversation *schema.Conversation, intents []schema.Intent, snapshotKey channel.Key, round uint64,
) (isWelcomed map[channel.Key]bool) {
	isWelcomed, needsName := map[channel.Key]bool{}, false
	for len(intents) > 0 {
		first := intents[0]
		hasSameLink := func(i schema.Intent) bool { return i.ApprovalKey == first.ApprovalKey }
		batch := slices.DeleteFunc(slices.Clone(intents), func(i schema.Intent) bool { return !hasSameLink(i) })
		intents = slices.DeleteFunc(slices.Clone(intents), hasSameLink)
		isShared := first.WelcomeRoute.IsSharedAnswer
		isPacked := first.ApprovalKey != channel.Key{} && (len(batch) >= minApprovalCount || isShared && len(batch) > 1)
		if needsName = needsName || isPacked || isShared; !isPacked {
			continue
		}
		approvals := &hushpb.GroupApprovals{Round: round, AnsweringKey: w.getAnsweringKey(first.WelcomeRoute)}
		for _, added := range batch {
			approvals.Entries = append(approvals.Entries, w.encodeApproval(added, snapshotKey, round)...)
			isWelcomed[added.WelcomeRoute.Key] = isShared
		}
		destination := schema.Route{Kind: schema.RouteSnapshot, Key: first.ApprovalKey, GuardSecret: first.ApprovalSecret}
		w.outbox.EnqueueEnvelope(conversation, destination, hushpb.Marshal(approvals), nil)
	}
	if needsName {
		w.announcer.RepeatGroupName(conversation)
	}
	return isWelcomed
}

func (w *Welcomer) encodeApproval(added schema.Intent, snapshotKey channel.Key, round uint64) []byte {
	welcome, route := w.buildWelcome(added, snapshotKey, round), added.WelcomeRoute
	authenticated := authentication.AppendWelcomeMAC(&w.Profile, EncodeWelcome(welcome, w.getAnsweringKey(route)), added.Member.MemberKey,
		route.Key)
	tag, masked := DeriveApprovalPad(route.Key, round)
	subtle.XORBytes(masked[:], masked[:], welcome.SnapshotKey)
	return slices.Concat(tag, masked[:], authenticated[len(authenticated)-ApprovalMACSize:])
}
