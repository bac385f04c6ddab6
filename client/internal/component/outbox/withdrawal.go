package outbox

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/onion"
)

const (
	labelWithdrawalChannel = "hush/v1/link/withdrawal-channel\x00"
	LabelWithdrawalTag     = "hush/v1/group/withdrawal-tag\x00"
	labelDecline           = "hush/v1/link/decline\x00"
	withdrawalFormat       = 1
	withdrawalSize         = 1 + 16
)

func DeriveWithdrawalKey(approvalKey channel.Key) channel.Key {
	return symmetric.ComputeMAC(approvalKey[:], []byte(labelWithdrawalChannel))
}

func EncodeWithdrawal(welcomeKey channel.Key) []byte {
	tag := symmetric.ComputeMAC(welcomeKey[:], []byte(LabelWithdrawalTag))
	return append([]byte{withdrawalFormat}, tag[:withdrawalSize-1]...)
}

// EncodeDecline returns what the admins of a shared link, who have its approvalSecret, can tell from a withdrawal.
func EncodeDecline(approvalSecret onion.GuardSecret, welcomeKey channel.Key) []byte {
	return EncodeWithdrawal(symmetric.ComputeMAC(approvalSecret[:], []byte(labelDecline), welcomeKey[:]))
}

const labelWelcomeQuery = "hush/v1/group/welcome-query\x00"

// EncodeWelcomeQuery returns the record that asks for another answer on the channel with welcomeKey. It has the form of a withdrawal.
func EncodeWelcomeQuery(welcomeKey channel.Key) []byte {
	return EncodeWithdrawal(symmetric.ComputeMAC(welcomeKey[:], []byte(labelWelcomeQuery)))
}

func IsWithdrawal(envelope []byte) bool {
	return len(envelope) == withdrawalSize && envelope[0] == withdrawalFormat
}

// MayBeAccepted reports whether conversation is a group without this member, and has a request that may be stored.
func (o *Outbox) MayBeAccepted(conversation *schema.Conversation) bool {
	g := conversation.Group
	if g == nil || g.State != nil {
		return false
	}
	unsent := slices.DeleteFunc(o.ListEntries(conversation, schema.RouteRequest), func(entry *schema.OutboxEntry) bool {
		return entry.IsRetransmission || entry.IsAttempted()
	})
	return len(unsent) < len(g.ListJoinings())
}

func (o *Outbox) SendWithdrawals(conversation *schema.Conversation, joinings []*schema.Joining) {
	for _, joining := range joinings {
		if !joining.IsCheck() && !joining.IsWithdrawn {
			o.SendWithdrawal(conversation, joining)
		}
		joining.IsWithdrawn = true
	}
}

func (o *Outbox) SendWithdrawal(conversation *schema.Conversation, joining *schema.Joining) {
	o.SendToWithdrawalChannel(conversation, joining, EncodeWithdrawal(joining.WelcomeKey))
}

// SendToWithdrawalChannel uses schema.RouteWelcome, which leads to any channel of one member's bucket, and outlasts the membership.
func (o *Outbox) SendToWithdrawalChannel(conversation *schema.Conversation, joining *schema.Joining, record []byte) {
	destination := schema.Route{
		Kind: schema.RouteWelcome, Key: DeriveWithdrawalKey(joining.ApprovalKey), BucketValue: joining.AdminBucketValue,
		IsBroadcast: joining.IsShared(),
	}
	o.EnqueueEnvelope(conversation, destination, record, nil)
}

// maxQueuedDeclineCount keeps the declines of a flood from delaying later texts. The others wait in the group's DueDeclines.
const maxQueuedDeclineCount = 64

// EnqueueDeclines moves the group's DueDeclines to the outbox, up to maxQueuedDeclineCount.
func (o *Outbox) EnqueueDeclines(conversation *schema.Conversation) {
	g := conversation.Group
	for len(g.DueDeclines) > 0 && len(o.ListEntries(conversation, schema.RouteWelcome)) < maxQueuedDeclineCount {
		o.EnqueueEnvelope(conversation, schema.Route{Kind: schema.RouteWelcome, Key: g.DueDeclines[0].Key, IsBroadcast: true},
			g.DueDeclines[0].Record, nil)
		g.DueDeclines = g.DueDeclines[1:]
		o.DB.SaveRecord(conversation)
	}
}
