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
// writes their welcomes together, without names, on a channel that all of its requesters read. Any holder of the link
// can flood that channel, so the separate welcomes follow.

const (
	labelApprovalChannel             = "hush/v1/link/approval-channel\x00"
	labelApprovalTag                 = "hush/v1/link/approval-tag\x00"
	labelApprovalPad                 = "hush/v1/link/approval-pad\x00"
	ApprovalTagSize, ApprovalMACSize = 2, 16
	ApprovalSize                     = ApprovalTagSize + 32 + ApprovalMACSize
	// minApprovalCount is the fewest welcomes that are written together.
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

func EncodeWelcome(welcome *hushpb.GroupWelcome) []byte {
	return hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_GroupWelcome{GroupWelcome: welcome}})
}

// sendApprovals takes the intents whose members get welcome.
func (w *Welcomer) sendApprovals(conversation *schema.Conversation, intents []schema.Intent, welcome *hushpb.GroupWelcome) {
	entries := map[channel.Key][]byte{}
	for _, added := range intents {
		authenticated := authentication.AppendWelcomeMAC(&w.Profile, EncodeWelcome(welcome), added.Member.MemberKey, added.WelcomeRoute.Key)
		tag, masked := DeriveApprovalPad(added.WelcomeRoute.Key, welcome.Round)
		subtle.XORBytes(masked[:], masked[:], welcome.SnapshotKey)
		entries[added.ApprovalKey] = slices.Concat(entries[added.ApprovalKey], tag, masked[:], authenticated[len(authenticated)-ApprovalMACSize:])
	}
	isSent := false
	for key, encoded := range entries {
		if key != (channel.Key{}) && len(encoded) >= minApprovalCount*ApprovalSize {
			w.outbox.EnqueueEnvelope(conversation, schema.Route{Kind: schema.RouteSnapshot, Key: key},
				hushpb.Marshal(&hushpb.GroupApprovals{Round: welcome.Round, Entries: encoded}), nil)
			isSent = true
		}
	}
	if isSent {
		w.announcer.RepeatGroupName(conversation)
	}
}
