package client

import (
	"fmt"
	"time"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func init() {
	harness.Introduce = func(first, second any) (string, error) { return introduce(first.(*Client), second.(*Client)) }
	harness.IntroduceGroup = func(name string, admin, others any) (string, error) {
		return introduceGroup(name, admin.(*Client), others.([]*Client))
	}
	harness.GetSession = func(c any) *session.Session { return c.(*Client).session }
	harness.Kill = func(c any) error { return c.(*Client).releaseProfile(nil) }
	harness.SetAbsence = func(c any, absence time.Duration) { c.(*Client).session.SetAbsence(absence) }
	harness.SetShared = func(options any, shared *session.Shared) { options.(*Options).shared = shared }
}

// introduce makes two clients of this process contacts, and returns the conversation's ID. It runs the
// key agreement and one ratchet round trip without the network, for load generators and tests. It
// exchanges no display names, because those must be franked.
func introduce(first, second *Client) (conversationID string, err error) {
	if first == second || first.env.Network.ID != second.env.Network.ID {
		return "", fmt.Errorf("%w: expected two members of one network", ErrInvalidArgument)
	}
	directions := [][2]*Client{{first, second}, {second, first}}
	for _, direction := range directions {
		c, peer := direction[0], &direction[1].env.Profile // These fields of a profile never change.
		if err := c.env.DB.Run(func() error {
			conversation, err := c.conversations.Table.NewContactConversation(peer.MemberKey, peer.Identity.Public, peer.BucketValue)
			if err != nil {
				return err
			}
			conversationID = conversation.ID.String()
			if c.conversations.Table.ByID[conversation.ID] != nil {
				return fmt.Errorf("a conversation with this member %w", ErrExists)
			}
			conversation.State = ConversationActive
			c.readers.Table.AddConversation(conversation)
			c.conversations.Table.RecordContact(conversation)
			return nil
		}); err != nil {
			return "", err
		}
	}
	for _, direction := range directions {
		sender, recipient, envelope := direction[0], direction[1], new(schema.ReceivedEnvelope)
		if err := sender.updateContact(conversationID, func(conversation *schema.Conversation) error {
			envelope.Data = sender.composer.SealPayload(conversation, &hushpb.Payload{})
			return nil
		}); err != nil {
			return "", err
		}
		if err := recipient.updateContact(conversationID, func(conversation *schema.Conversation) error {
			if !recipient.receive.Direct.ReceiveFromContact(conversation, envelope) {
				return ratchet.ErrUndecryptable
			}
			return nil
		}); err != nil {
			return "", err
		}
	}
	return conversationID, nil
}

// introduceGroup creates a group of distinct clients of this process without the network, for load
// generators and tests. It returns the conversation's ID.
func introduceGroup(name string, admin *Client, others []*Client) (conversationID string, err error) {
	if name, err = schema.NormalizeName(name); err != nil {
		return "", err
	}
	clients := append([]*Client{admin}, others...)
	roster, authorSeeds := make([]group.Member, len(clients)), map[*Client][32]byte{}
	for i, c := range clients {
		roster[i] = group.Member{MemberKey: c.env.Profile.MemberKey, IsAdmin: c == admin}
		authorSeeds[c], roster[i].AuthorKey = franking.GenerateKey()
	}
	if len(clients) > MaxGroupSize || len(authorSeeds) != len(clients) {
		return "", fmt.Errorf("%w: expected at most %d distinct members", ErrInvalidArgument, MaxGroupSize)
	}
	id, state := schema.GenerateID(), group.NewState(roster...)
	for _, c := range clients {
		if err := c.env.DB.Run(func() error { c.groupintents.Versions.AddGroup(id, name, authorSeeds[c], state); return nil }); err != nil {
			return "", err
		}
	}
	return id.String(), nil
}
