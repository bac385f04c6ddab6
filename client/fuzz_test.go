package client

import (
	"slices"
	"testing"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
	"hushmarket.example/hush/internal/testutil"
)

func FuzzLink(f *testing.F) {
	s := newSimulation(f)
	owner, m := s.addMember("Owner"), s.addMember("Member")
	for _, groupID := range []string{"", testutil.RequireValue(owner.CreateGroup("Group")).ID} {
		code := testutil.RequireValue(owner.CreateLink(LinkOptions{GroupID: groupID})).Code
		f.Add(testutil.RequireValue(textcode.Decode(textcode.ListKinds(code)[0], links.LinkVersion, code)))
	}
	f.Add(slices.Concat(s.network.ID[:4], make([]byte, 132)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		payload = slices.Clone(payload)
		copy(payload, s.network.ID[:4])
		for kind, useLink := range map[textcode.Kind]func(link, localName, note string) (Conversation, error){
			textcode.ContactLink: m.AddContact, textcode.GroupLink: m.JoinGroup,
		} {
			if conversation, err := useLink(textcode.Encode(kind, links.LinkVersion, payload), "", ""); err == nil {
				testutil.PanicOnError(m.DeleteConversation(conversation.ID))
			} else {
				expectError(t, err, ErrInvalidArgument)
			}
			expectEqual(t, "remaining state",
				len(m.outbox.Entries)+len(m.readers.Table.ListAll())+len(m.env.DB.ListKeys(schema.TableConversations.BuildKey())), 0)
		}
		m.events = nil
	})
}

// FuzzPayload delivers authentic envelopes with arbitrary plaintext on every kind of channel.
func FuzzPayload(f *testing.F) {
	key := make([]byte, 32)
	for _, payload := range []*hushpb.Payload{
		payloads.NewContentPayload(franking.Content{Kind: franking.KindText, Text: "text"}),
		payloads.NewContentPayload(franking.Content{Kind: franking.KindDisplayName, Text: "name"}),
		{
			Content: []byte{1, 3, 0, 'g'}, Seed: key, Control: &hushpb.Payload_GroupWelcome{
				GroupWelcome: &hushpb.GroupWelcome{SnapshotKey: key, Round: 1<<64 - 1},
			},
		},
		{Control: &hushpb.Payload_GroupRequest{GroupRequest: &hushpb.GroupRequest{MemberKey: key, AuthorKey: key, WelcomeKey: key}}},
		{Control: &hushpb.Payload_ContactRequest{ContactRequest: &hushpb.ContactRequest{MemberKey: key}}},
		{
			Control: &hushpb.Payload_GroupChange{
				GroupChange: &hushpb.GroupChange{RemovedMemberKeys: [][]byte{key}, EphemeralKey: key, WrappedSecrets: key},
			},
		},
		{Control: &hushpb.Payload_GroupLeave{GroupLeave: true}},
		{Sequence: 1, Control: &hushpb.Payload_TimerSeconds{TimerSeconds: 1}},
		{IsPaired: true},
		{IsPaired: true, Seed: key[1:], Content: []byte{1, 1, 0, 't'}},
	} {
		f.Add(hushpb.Marshal(payload))
	}
	f.Add([]byte{0xff})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		s := newSimulation(t)
		victim, sender := s.addMember("Victim"), s.addMember("Sender")
		victim.slotCount, sender.slotCount, encoded = 16, 16, encoded[:min(len(encoded), 2*MaxTextSize)]
		id := testutil.RequireValue(introduce(victim.Client, sender.Client))
		groupID := testutil.RequireValue(introduceGroup("Group", sender.Client, []*Client{victim.Client}))
		pendingID := testutil.RequireValue(sender.CreateGroup("Pending")).ID
		testutil.RequireValue(victim.JoinGroup(testutil.RequireValue(sender.CreateLink(LinkOptions{GroupID: pendingID})).Code, "", ""))
		var body links.ContactLinkBody
		contactLink := testutil.RequireValue(sender.links.ParseLink(textcode.ContactLink,
			testutil.RequireValue(victim.CreateLink(LinkOptions{})).Code, &body))
		ownLink := testutil.RequireValue(victim.CreateLink(LinkOptions{GroupID: testutil.RequireValue(victim.CreateGroup("Own")).ID}))
		groupLink := testutil.RequireValue(sender.links.ParseLink(textcode.GroupLink, ownLink.Code, new(schema.ID)))

		payload, _ := hushpb.Unmarshal[hushpb.Payload](encoded)
		testutil.PanicOnError(sender.updateContact(id, func(conversation *schema.Conversation) error {
			contact := conversation.Contact
			_, initial, err := testutil.RequireValue(contact.Sessions.Initiate(authentication.GetParties(&sender.env.Profile, contact),
				body.PreKey)).Encrypt(encoded)
			for destination, envelope := range map[schema.Route][]byte{
				{Kind: schema.RouteContact, Key: contact.SendingKey}:                            sender.composer.EncryptForContact(contact, encoded),
				{Kind: schema.RouteSnapshot, Key: sender.getGroup(groupID).State.Key}:           sender.signPost(groupID, sender, encoded),
				{Kind: schema.RouteWelcome, Key: victim.getGroup(pendingID).Joining.WelcomeKey}: encoded,
				groupLink.GetRoute():   testutil.RequireValue(groupLink.SealRequest(encoded)),
				contactLink.GetRoute(): testutil.RequireValue(contactLink.SealRequest(slices.Concat(sender.env.Profile.Identity.Public[:], initial))),
			} {
				sender.outbox.EnqueueEnvelope(conversation, destination, envelope, payload)
			}
			return err
		}))
		s.runUntilIdle()
		s.restartMember(victim)
		for conversationID := range victim.conversations.Table.ByID {
			s.expectReportable(victim, conversationID.String())
		}
	})
}

func FuzzSharedLink(f *testing.F) {
	const sharedLinkVersion = 2
	s := newSimulation(f)
	owner, m := s.addMember("Owner"), s.addMember("Member")
	code := s.createSharedLink(s.createGroup(owner), owner, 0).Code
	f.Add(testutil.RequireValue(textcode.Decode(textcode.GroupLink, sharedLinkVersion, code)))
	f.Add(make([]byte, 4))
	f.Fuzz(func(t *testing.T, payload []byte) {
		payload = slices.Clone(payload)
		copy(payload, s.network.ID[:4])
		if conversation, err := m.JoinGroup(textcode.Encode(textcode.GroupLink, sharedLinkVersion, payload), "", ""); err == nil {
			testutil.PanicOnError(m.DeleteConversation(conversation.ID))
		} else {
			expectError(t, err, ErrInvalidArgument)
		}
		expectEqual(t, "remaining state", len(m.outbox.Entries)+len(m.env.DB.ListKeys(schema.TableConversations.BuildKey())), 0)
		m.events = nil
	})
}
