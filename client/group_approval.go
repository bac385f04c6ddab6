package client

import (
	"bytes"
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

func (h linkHeader) deriveApprovalKey() channel.Key {
	key := h.deriveChannelKey()
	return symmetric.ComputeMAC(key[:], []byte(labelApprovalChannel))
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
func (c *Client) sendApprovals(conversation *conversationRecord, intents []intent, welcome *hushpb.GroupWelcome) {
	entries := map[channel.Key][]byte{}
	for _, added := range intents {
		authenticated := c.appendWelcomeMAC(encodeWelcome(welcome), added.Member.MemberKey, added.WelcomeRoute.Key)
		tag, masked := deriveApprovalPad(added.WelcomeRoute.Key, welcome.Round)
		subtle.XORBytes(masked[:], masked[:], welcome.SnapshotKey)
		entries[added.ApprovalKey] = slices.Concat(entries[added.ApprovalKey], tag, masked[:], authenticated[len(authenticated)-approvalMACSize:])
	}
	isSent := false
	for key, encoded := range entries {
		if key != (channel.Key{}) && len(encoded) >= minApprovalCount*approvalSize {
			c.enqueueEnvelope(conversation, route{Kind: routeSnapshot, Key: key}, hushpb.Marshal(&hushpb.GroupApprovals{Round: welcome.Round, Entries: encoded}), nil)
			isSent = true
		}
	}
	if isSent {
		c.repeatGroupName(conversation)
	}
}

// receiveApprovals takes an envelope from the channel with key, and reports whether it welcomes this member.
func (c *Client) receiveApprovals(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) bool {
	approvals, _ := hushpb.Unmarshal[hushpb.GroupApprovals](envelope.data)
	for _, joining := range conversation.Group.listJoinings() {
		tag, pad := deriveApprovalPad(joining.WelcomeKey, approvals.GetRound())
		for entry := range slices.Chunk(approvals.GetEntries(), approvalSize) {
			if !joining.awaitsApproval() || joining.ApprovalKey != key || len(entry) < approvalSize || !bytes.HasPrefix(entry, tag) {
				continue
			}
			welcome, snapshotKey := *envelope, make([]byte, len(pad))
			subtle.XORBytes(snapshotKey, pad[:], entry[approvalTagSize:])
			welcome.data = slices.Concat(
				encodeWelcome(&hushpb.GroupWelcome{SnapshotKey: snapshotKey, Round: approvals.Round}),
				hushpb.Marshal(&hushpb.Payload{PairwiseMacs: [][]byte{entry[approvalSize-approvalMACSize:]}}),
			)
			if c.receiveWelcome(conversation, joining.WelcomeKey, &welcome) {
				return true
			}
		}
	}
	return false
}

func (j *joiningRecord) awaitsApproval() bool {
	return j.ApprovalKey != channel.Key{} && j.SnapshotKey == channel.Key{}
}
