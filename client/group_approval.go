package client

import (
	"crypto/subtle"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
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
	approvalTagSize, approvalMACSize = 2, 16
	approvalSize                     = approvalTagSize + 32 + approvalMACSize
	// minApprovalCount is the fewest welcomes that are written together.
	minApprovalCount = 8
)

func deriveApprovalKey(linkKey channel.Key) channel.Key {
	return symmetric.ComputeMAC(linkKey[:], []byte(labelApprovalChannel))
}

// deriveApprovalPad takes the round of a version, which has one snapshot key, so a pad masks one value.
func deriveApprovalPad(welcomeKey channel.Key, round uint64) (tag []byte, pad [32]byte) {
	digest := symmetric.ComputeMAC(welcomeKey[:], []byte(labelApprovalTag), encodeUint64(round))
	return digest[:approvalTagSize], symmetric.ComputeMAC(welcomeKey[:], []byte(labelApprovalPad), encodeUint64(round))
}

func encodeWelcome(welcome *hushpb.GroupWelcome) []byte {
	return hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_GroupWelcome{GroupWelcome: welcome}})
}

// sendApprovals takes the intents whose members get welcome.
func (w *groupWelcomer) sendApprovals(conversation *conversationRecord, intents []intent, welcome *hushpb.GroupWelcome) {
	entries := map[channel.Key][]byte{}
	for _, added := range intents {
		authenticated := w.profile.appendWelcomeMAC(encodeWelcome(welcome), added.Member.MemberKey, added.WelcomeRoute.Key)
		tag, masked := deriveApprovalPad(added.WelcomeRoute.Key, welcome.Round)
		subtle.XORBytes(masked[:], masked[:], welcome.SnapshotKey)
		entries[added.ApprovalKey] = slices.Concat(entries[added.ApprovalKey], tag, masked[:], authenticated[len(authenticated)-approvalMACSize:])
	}
	isSent := false
	for key, encoded := range entries {
		if key != (channel.Key{}) && len(encoded) >= minApprovalCount*approvalSize {
			w.outbox.enqueueEnvelope(conversation, route{Kind: routeSnapshot, Key: key}, hushpb.Marshal(&hushpb.GroupApprovals{Round: welcome.Round, Entries: encoded}), nil)
			isSent = true
		}
	}
	if isSent {
		w.announcer.repeatGroupName(conversation)
	}
}

func (j *joiningRecord) awaitsApproval() bool {
	return j.ApprovalKey != channel.Key{} && j.SnapshotKey == channel.Key{}
}
