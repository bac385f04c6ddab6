package client

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/protocol/textcode"
	"hushmarket.example/hush/internal/testutil"
)

// groupFuzzCase is a group of two admins. sender writes authenticated envelopes that hold a fuzzer's input.
type groupFuzzCase struct {
	*simulation
	sender, victim *member
	groupID        string
	// mutate returns the input, or appends it to a valid encoding, whose fields it then replaces.
	mutate func(valid []byte) []byte
}

func (c *groupFuzzCase) sendEnvelope(destination schema.Route, envelope []byte, franked *hushpb.Payload) {
	testutil.PanicOnError(c.sender.updateConversation(c.groupID, func(conversation *schema.Conversation) error {
		c.sender.outbox.EnqueueEnvelope(conversation, destination, envelope, franked)
		return nil
	}))
}

// startJoining returns the victim's request to the sender, as a member of groupID or as a requester.
func (c *groupFuzzCase) startJoining(groupID string) *schema.Joining {
	c.victim.getGroup(c.groupID).MayBeStale = true
	c.requestToJoin(groupID, c.sender, c.victim)
	return c.victim.getGroup(groupID).Joining
}

func (c *groupFuzzCase) sendWelcome(groupID string, mutateWelcome, mutateSnapshot func([]byte) []byte) {
	key := c.startJoining(groupID).WelcomeKey
	snapshot := mutateSnapshot(group.NewState(
		group.Member{MemberKey: c.sender.env.Profile.MemberKey, AuthorKey: c.sender.getGroup(groupID).GetAuthorKeyPair().Public, IsAdmin: true},
		group.Member{MemberKey: c.victim.env.Profile.MemberKey, AuthorKey: c.victim.getGroup(groupID).GetAuthorKeyPair().Public, IsAdmin: true},
	).EncodeSnapshot())
	snapshotKey := group.DeriveSnapshotKey(snapshot)
	welcome := mutateWelcome(groupannounce.EncodeWelcome(&hushpb.GroupWelcome{SnapshotKey: snapshotKey[:], Round: c.round}, nil))
	c.sendEnvelope(schema.Route{Kind: schema.RouteSnapshot, Key: snapshotKey}, snapshot, nil)
	c.sendEnvelope(schema.Route{Kind: schema.RouteWelcome, Key: key},
		authentication.AppendWelcomeMAC(&c.sender.env.Profile, welcome, c.victim.env.Profile.MemberKey, key), nil)
}

func (c *groupFuzzCase) sendRequest(header schema.LinkHeader, destination schema.Route) {
	authorKey, payload := c.sender.getGroup(c.groupID).GetAuthorKeyPair(), testutil.RequireValue(c.sender.composer.NewRequestPayload(""))
	changeKey := c.sender.getGroup(c.groupID).State.GetChangeKey()
	payload.Control = &hushpb.Payload_GroupRequest{GroupRequest: &hushpb.GroupRequest{
		MemberKey: c.sender.env.Profile.MemberKey[:], AuthorKey: authorKey.Public[:], WelcomeKey: changeKey[:],
		KeyId: make([]byte, len(schema.ID{})),
	}}
	plaintext := authentication.AppendRequestMACs(&c.sender.env.Profile, c.mutate(hushpb.Marshal(payload)),
		authorKey, header, schema.ParseID(c.groupID))
	c.sendEnvelope(destination, testutil.RequireValue(header.SealRequest(plaintext)), payload)
	c.runRounds(20)
	changes := channel.Mailbox{
		Key: changeKey, Period: channel.FindPeriod(c.network, c.round, true), Guard: c.sender.getGroup(c.groupID).FindGuard(changeKey),
	}
	expectEqual(c.t, "record count of the channel of changes", len(c.mailboxes[changes.DeriveAddress()]), 0)
}

// sendContent gives payload a sequence number and its author's proof.
func (c *groupFuzzCase) sendContent(destination schema.Route, payload *hushpb.Payload) {
	conversation := c.sender.conversations.Table.ByID[schema.ParseID(c.groupID)]
	payload.Sequence, payload.AuthorProof = conversation.Sequence+1, authentication.ProveAuthor(&c.sender.env.Profile, conversation)
	c.sendEnvelope(destination, c.sender.signPost(c.groupID, c.sender, c.mutate(hushpb.Marshal(payload))), payload)
}

func (c *groupFuzzCase) sendAction(destination schema.Route, content franking.Content) {
	target := c.sender.messages.FindMessage(schema.ParseID(c.sendDelivered(c.sender, c.groupID, "target").ID))
	c.sendContent(destination, (&schema.Message{Content: content, Target: target.GetReference()}).BuildPayload())
}

// sendAttachment posts a voice note, which the victim requests at once. pinID is nil unless that is a pin's copy.
func (c *groupFuzzCase) sendAttachment(pinID *hushpb.Payload_PinId) {
	c.enableChunkStore()
	attachment := franking.Attachment{File: franking.DescribeRendition(franking.MediaOggAudio, []byte("OggS\x00"))}
	payload := (&schema.Message{Content: franking.Content{Kind: franking.KindText, Attachment: attachment}}).BuildPayload()
	if payload.Locators = make([]byte, rendition.LocatorSize); pinID != nil {
		payload.Control = pinID
	}
	c.sendContent(schema.Route{Kind: schema.RoutePost}, payload)
	c.runRounds(8)
}

func (c *groupFuzzCase) createOtherGroup() string {
	return testutil.RequireValue(c.sender.CreateGroup("Other")).ID
}

// groupFuzzPaths has a function for each receive path of a group.
var groupFuzzPaths = []func(*groupFuzzCase){
	func(c *groupFuzzCase) { c.sendWelcome(c.createOtherGroup(), c.mutate, bytes.Clone) },
	func(c *groupFuzzCase) { c.sendWelcome(c.createOtherGroup(), bytes.Clone, c.mutate) },
	func(c *groupFuzzCase) { c.sendWelcome(c.groupID, c.mutate, bytes.Clone) },
	func(c *groupFuzzCase) { c.sendWelcome(c.groupID, bytes.Clone, c.mutate) },
	func(c *groupFuzzCase) {
		joining := c.startJoining(c.createOtherGroup())
		tag, _ := groupannounce.DeriveApprovalPad(joining.WelcomeKey, c.round)
		approvals := &hushpb.GroupApprovals{Round: c.round, Entries: slices.Concat(tag, make([]byte, groupannounce.ApprovalSize))}
		c.sendEnvelope(schema.Route{Kind: schema.RouteSnapshot, Key: joining.ApprovalKey}, c.mutate(hushpb.Marshal(approvals)), nil)
	},
	func(c *groupFuzzCase) {
		link := testutil.RequireValue(c.victim.CreateLink(LinkOptions{GroupID: c.groupID}))
		header := testutil.RequireValue(c.sender.links.ParseLink(textcode.GroupLink, link.Code, new(schema.ID)))
		c.sendRequest(header, header.GetRoute())
	},
	func(c *groupFuzzCase) {
		header := schema.LinkHeader{
			MemberKey: c.victim.env.Profile.MemberKey, SealingKey: deniable.ConvertPublicKey(c.victim.getGroup(c.groupID).GetAuthorKeyPair().Public),
		}
		c.sendRequest(header, schema.Route{Kind: schema.RouteCheck, Key: header.DeriveChannelKey()})
	},
	func(c *groupFuzzCase) {
		payload := c.sender.env.Profile.NewNamePayload()
		c.sendEnvelope(schema.Route{Kind: schema.RoutePost}, c.sender.signPost(c.groupID, c.sender, c.mutate(hushpb.Marshal(payload))), payload)
	},
	func(c *groupFuzzCase) {
		state := c.sender.getGroup(c.groupID).State
		payload := &hushpb.Payload{
			Control: &hushpb.Payload_GroupChange{GroupChange: testutil.RequireValue(state.BuildChange(nil, [][32]byte{{1}}, false))},
		}
		c.sendEnvelope(schema.Route{Kind: schema.RouteChange, Key: state.GetChangeKey()},
			c.sender.signPost(c.groupID, c.sender, c.mutate(hushpb.Marshal(payload))), nil)
	},
	func(c *groupFuzzCase) {
		testutil.PanicOnError(c.victim.env.DB.Run(func() error {
			c.victim.groupchanges.Changes.RecordLoss(schema.RoundRange{FirstRound: c.round, LastRound: c.round})
			return nil
		}))
		c.sendEnvelope(schema.Route{Kind: schema.RouteFork, Key: group.DeriveForkKey(c.sender.getGroup(c.groupID).State.Key)},
			c.mutate(group.Retransmission{Trailer: []byte{1}}.Encode()), nil)
	},
	func(c *groupFuzzCase) {
		testutil.PanicOnError(c.victim.env.DB.Run(func() error {
			c.victim.groupchanges.Changes.RecordLoss(schema.RoundRange{FirstRound: c.round, LastRound: c.round})
			return nil
		}))
		state := c.sender.getGroup(c.groupID).State
		payload := &hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: testutil.RequireValue(state.BuildChange(nil, nil, false))}}
		change := c.sender.signPost(c.groupID, c.sender, c.mutate(hushpb.Marshal(payload)))
		c.sendEnvelope(schema.Route{Kind: schema.RouteFork, Key: group.DeriveForkKey(state.Key)},
			group.Retransmission{Round: math.MaxUint64, Envelope: change}.Encode(), nil)
	},
	func(c *groupFuzzCase) {
		key, payload := grouprepair.DeriveRetransmissionKey(group.DeriveForkKey(c.sender.getGroup(c.groupID).State.Key)),
			c.sender.env.Profile.NewNamePayload()
		testutil.PanicOnError(c.sender.SetAnnouncementOnly(c.groupID, false))
		c.runUntilIdle()
		sealed := append(make([]byte, symmetric.Overhead), c.sender.signPost(c.groupID, c.sender, c.mutate(hushpb.Marshal(payload)))...)
		symmetric.Seal(key, nil, sealed)
		copied := hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_ResentPost{ResentPost: sealed}})
		c.sendEnvelope(schema.Route{Kind: schema.RoutePost}, c.sender.signPost(c.groupID, c.sender, copied), payload)
	},
	func(c *groupFuzzCase) {
		c.sendAction(schema.Route{Kind: schema.RoutePost}, franking.Content{Kind: franking.KindEdit, Text: "edit"})
	},
	func(c *groupFuzzCase) {
		route := schema.Route{Kind: schema.RouteResponse, Key: schema.DeriveResponseKey(c.sender.getGroup(c.groupID).State.Key)}
		c.sendAction(route, franking.Content{Kind: franking.KindReaction, Text: "👍"})
	},
	func(c *groupFuzzCase) { c.sendAttachment(nil) },
	func(c *groupFuzzCase) {
		id := schema.ParseID(c.pinNewPost(c.groupID, c.sender, c.sender, "pinned").ID)
		c.sendAttachment(&hushpb.Payload_PinId{PinId: id[:]})
	},
}

func listGroupFuzzSeeds() [][]byte {
	zeros, ones := make([]byte, 32), bytes.Repeat([]byte{0xff}, 32)
	return [][]byte{
		nil, {0xff}, zeros,
		groupannounce.EncodeWelcome(&hushpb.GroupWelcome{Round: math.MaxUint64}, nil),
		groupannounce.EncodeWelcome(&hushpb.GroupWelcome{SnapshotKey: zeros}, nil),
		hushpb.Marshal(&hushpb.Payload{
			IsPaired: true, Seed: []byte{1}, Content: ones, PairedName: ones, AuthorProof: ones, Sequence: math.MaxUint64,
		}),
		hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_GroupRefusal{GroupRefusal: hushpb.GroupRefusal_GROUP_REFUSAL_REMOVED}}),
		hushpb.Marshal(&hushpb.Payload{
			Control: &hushpb.Payload_GroupRequest{GroupRequest: &hushpb.GroupRequest{WelcomeKey: zeros, ReadRound: math.MaxUint64}},
		}),
		hushpb.Marshal(&hushpb.Payload{
			Control: &hushpb.Payload_GroupChange{GroupChange: &hushpb.GroupChange{EphemeralKey: zeros, RemovedMemberKeys: [][]byte{{1}}}},
		}),
		hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: &hushpb.GroupChange{}}}),
		hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_ContactOffer{ContactOffer: []byte{1}}}),
		hushpb.Marshal(&hushpb.Payload{Locators: []byte{1}, Option: 13, PinRound: math.MaxUint64, PinEditRound: math.MaxUint64}),
		hushpb.Marshal(&hushpb.GroupSnapshot{Key: zeros, Version: math.MaxUint64}),
	}
}

// FuzzGroupEnvelope checks that no authenticated envelope of a group stops a client, or makes it write without end.
func FuzzGroupEnvelope(f *testing.F) {
	for pathIndex := range groupFuzzPaths {
		for _, input := range listGroupFuzzSeeds() {
			f.Add(uint8(pathIndex), true, input)
		}
		f.Add(uint8(pathIndex), false, []byte{0xff})
	}
	f.Fuzz(func(t *testing.T, pathIndex uint8, isAppended bool, input []byte) {
		s, id := newGroupWithAdmins(t, 2, "Sender", "Victim")
		c := &groupFuzzCase{s, s.members[0], s.members[1], id, func(valid []byte) []byte {
			if !isAppended && len(input) > 0 {
				valid = nil
			}
			return slices.Concat(valid, input[:min(len(input), MaxTextSize)])
		}}
		c.sender.slotCount, c.victim.slotCount = 16, 16
		groupFuzzPaths[int(pathIndex)%len(groupFuzzPaths)](c)
		s.runUntilIdle()
		s.restartMember(c.victim)
		for groupID, conversation := range c.victim.conversations.Table.ByID {
			_, _ = c.victim.Send(groupID.String(), "text") // The envelope may have ended the right to post.
			s.runUntilIdle()
			s.expectReportable(c.victim, groupID.String())
			expectEqual(t, "VersionRound is in the future", conversation.Group.VersionRound > s.round, false)
		}
		testutil.PanicOnError(c.victim.env.DB.Err())
	})
}
