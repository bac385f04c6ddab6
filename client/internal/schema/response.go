package schema

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// A response is a reaction or a vote. Every member of a group may send one at once, so each version has a channel for
// them, which gets only the read slots that no text needs. See docs/actions.md.

const labelResponseKey = "hush/v1/group/response-key\x00"

// DeriveResponseKey returns the key of the channel of responses of the group version with versionKey.
func DeriveResponseKey(versionKey channel.Key) channel.Key {
	return symmetric.ComputeMAC(versionKey[:], []byte(labelResponseKey))
}

func NewResponseWatch(versionKey channel.Key) Watch {
	return Watch{Kind: ChannelResponse, Key: DeriveResponseKey(versionKey), VersionKey: versionKey}
}

func IsResponseKind(kind franking.ContentKind) bool {
	return kind == franking.KindReaction || kind == franking.KindVote
}

func (m *Message) IsResponse() bool { return IsResponseKind(m.Content.Kind) }

// CheckCanSendMessage is CheckCanSend, except that each member of an announcement-only group may respond.
func (p *Profile) CheckCanSendMessage(conversation *Conversation, message *Message) error {
	if message.IsResponse() && conversation.Group != nil && conversation.State == ConversationActive && !p.IsSuspended {
		return nil
	}
	return p.CheckCanSend(conversation)
}

// IsGroupTextOrResponse reports whether e is delivered only once no earlier change can have removed its author.
func (e *OutboxEntry) IsGroupTextOrResponse() bool {
	return e.IsGroupText() || e.Route.Kind == RouteResponse
}
