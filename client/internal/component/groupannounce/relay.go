package groupannounce

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// An author who stops renewing may have lost its profile, and a backup would then spread an earlier text. So members relay the author's
// signed envelope on the fork channel of its version, which is read after a long absence. Only that author takes it: it has no evidence.

// relayInterval exceeds RenewalInterval, so the posts of an author who is online are not relayed.
const relayInterval = directory.MessageLifetime * 2 / 3

// relayedPost is the newest copy of a pin, or the post of the group's name, by another member.
type relayedPost struct {
	// Pin is zero for the group's name.
	Pin      group.Pin
	ForkKey  channel.Key
	Envelope []byte
	Sequence uint64
	EditedMs int64 `cbor:",omitzero"`
	// Round stored the envelope, or is when this member last relayed it.
	Round uint64
}

func buildRelayKey(conversation *schema.Conversation, pin group.Pin) []byte {
	return schema.TableRelayedPosts.BuildKey(conversation.ID[:], group.EncodePins([]group.Pin{pin}))
}

// RetainCopy takes envelope, which holds copied, from the channel of the version with versionKey.
func (p *Pins) RetainCopy(
	conversation *schema.Conversation, pin group.Pin, copied *schema.Message, versionKey channel.Key, envelope []byte,
) {
	var previous relayedPost
	p.DB.LoadValue(buildRelayKey(conversation, pin), &previous)
	isNewer := copied.EditedMs > previous.EditedMs || copied.EditedMs == previous.EditedMs && copied.Sequence > previous.Sequence
	if isNewer && pin.Author != p.Profile.MemberKey && !p.IsDeleted(conversation, pin) {
		p.retainPost(conversation, pin, copied, versionKey, envelope)
	}
}

// RetainName is RetainCopy for the post of a group's name, which has been applied.
func (p *Pins) RetainName(conversation *schema.Conversation, name *schema.Message, versionKey channel.Key, envelope []byte) {
	if conversation.DisplayNameID == name.ID && conversation.Group.NameRound != 0 {
		p.retainPost(conversation, group.Pin{}, name, versionKey, envelope)
	}
}

func (p *Pins) retainPost(conversation *schema.Conversation, pin group.Pin, post *schema.Message, versionKey channel.Key, envelope []byte) {
	p.DB.PutValue(buildRelayKey(conversation, pin), relayedPost{
		Pin: pin, ForkKey: group.DeriveForkKey(versionKey), Envelope: envelope, Sequence: post.Sequence, EditedMs: post.EditedMs,
		Round: post.Round,
	})
}

// RenewRelayedPosts erases the retained posts that their authors no longer need. With isRenewer, it relays those that are due.
func (p *Pins) RenewRelayedPosts(conversation *schema.Conversation, isRenewer bool) {
	round := p.Clock.GetCurrentRound()
	for _, key := range p.DB.ListKeys(schema.TableRelayedPosts.BuildKey(conversation.ID[:])) {
		var post relayedPost
		switch p.DB.LoadValue(key, &post); {
		case !p.isRelayNeeded(conversation, post):
			p.DB.Delete(key)
		case isRenewer && round >= post.Round+p.Network.CountRounds(relayInterval):
			p.outbox.RetransmitEnvelope(outbox.NewRetransmission(p.Environment, conversation, post.ForkKey,
				group.Retransmission{Round: round, Envelope: post.Envelope}))
			post.Round = round
			p.DB.PutValue(key, post)
		}
	}
}

func (p *Pins) isRelayNeeded(conversation *schema.Conversation, post relayedPost) bool {
	g := conversation.Group
	if g.State == nil {
		return false
	}
	author, _, isSigned := g.State.VerifyPost(conversation.ID[:], post.Envelope)
	switch {
	case !isSigned || slices.Contains(g.Departed, author.MemberKey):
		return false
	case post.Pin == group.Pin{}:
		return conversation.DisplayNameID == schema.DeriveID(post.Envelope)
	default:
		return slices.Contains(g.State.Pins, post.Pin) && !p.IsDeleted(conversation, post.Pin)
	}
}

// ReceiveRelayedPost takes the payload of the envelope with id, which this member has signed. Any member can replay one, and can
// claim any round. So it counts only if its signed rounds follow what this profile has.
func (p *Pins) ReceiveRelayedPost(conversation *schema.Conversation, id schema.ID, payload *hushpb.Payload) {
	content, err := franking.ParseContent(payload.Content)
	if err != nil || p.messages.IsReceived(id) {
		return
	}
	round := min(projection.GetSequenceRound(payload.Sequence), p.Clock.GetCurrentRound())
	post := &schema.Message{
		ID: id, Sequence: payload.Sequence, Author: p.Profile.MemberKey, Content: content, State: schema.MessageDelivered,
		TimeMs: p.Network.CloseTime(round).UnixMilli(), Round: max(round, payload.PinEditRound),
	}
	if payload.GetIsRepeatedName() {
		round = payload.NameRound
	}
	if pin, isCopy := FindCopiedPin(p.Profile.MemberKey, payload); isCopy {
		post.ParseLocators(payload)
		p.ParseCopy(post, pin, payload)
		p.ReceiveCopy(conversation, pin, post)
	} else if content.Kind == franking.KindGroupName && round > conversation.Group.NameRound && content.Text != conversation.DisplayName {
		p.messages.InsertGroupName(conversation, post, messages.GroupNameOrder{Round: round})
	}
}
