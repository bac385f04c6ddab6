package client

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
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

func (c *groupFuzzCase) sendEnvelope(destination route, envelope []byte, franked *hushpb.Payload) {
	testutil.PanicOnError(c.sender.updateConversation(c.groupID, func(conversation *conversationRecord) error {
		c.sender.outbox.enqueueEnvelope(conversation, destination, envelope, franked)
		return nil
	}))
}

// startJoining returns the victim's request to the sender, as a member of groupID or as a requester.
func (c *groupFuzzCase) startJoining(groupID string) *joiningRecord {
	c.victim.getGroup(c.groupID).MayBeStale = true
	c.requestToJoin(groupID, c.sender, c.victim)
	return c.victim.getGroup(groupID).Joining
}

func (c *groupFuzzCase) sendWelcome(groupID string, mutateWelcome, mutateSnapshot func([]byte) []byte) {
	key := c.startJoining(groupID).WelcomeKey
	snapshot := mutateSnapshot(group.NewState(
		group.Member{MemberKey: c.sender.profile.MemberKey, AuthorKey: c.sender.getGroup(groupID).getAuthorKeyPair().Public, IsAdmin: true},
		group.Member{MemberKey: c.victim.profile.MemberKey, AuthorKey: c.victim.getGroup(groupID).getAuthorKeyPair().Public, IsAdmin: true},
	).EncodeSnapshot())
	snapshotKey := group.DeriveSnapshotKey(snapshot)
	welcome := mutateWelcome(encodeWelcome(&hushpb.GroupWelcome{SnapshotKey: snapshotKey[:], Round: c.round}))
	c.sendEnvelope(route{Kind: routeSnapshot, Key: snapshotKey}, snapshot, nil)
	c.sendEnvelope(route{Kind: routeWelcome, Key: key}, c.sender.profile.appendWelcomeMAC(welcome, c.victim.profile.MemberKey, key), nil)
}

func (c *groupFuzzCase) sendRequest(header linkHeader, destination route) {
	authorKey, payload := c.sender.getGroup(c.groupID).getAuthorKeyPair(), testutil.RequireValue(c.sender.composer.newRequestPayload(""))
	changeKey := c.sender.getGroup(c.groupID).state.GetChangeKey()
	payload.Control = &hushpb.Payload_GroupRequest{GroupRequest: &hushpb.GroupRequest{
		MemberKey: c.sender.profile.MemberKey[:], AuthorKey: authorKey.Public[:], WelcomeKey: changeKey[:], KeyId: make([]byte, len(identifier{})),
	}}
	plaintext := c.sender.profile.appendRequestMACs(c.mutate(hushpb.Marshal(payload)), authorKey, header, parseIdentifier(c.groupID))
	c.sendEnvelope(destination, testutil.RequireValue(header.sealRequest(plaintext)), payload)
	c.runRounds(20)
	changes := channel.Mailbox{Key: changeKey, Period: channel.FindPeriod(c.network, c.round, true), Guard: c.sender.getGroup(c.groupID).findGuard(changeKey)}
	expectEqual(c.t, "record count of the channel of changes", len(c.mailboxes[changes.DeriveAddress()]), 0)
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
		tag, _ := deriveApprovalPad(joining.WelcomeKey, c.round)
		approvals := &hushpb.GroupApprovals{Round: c.round, Entries: slices.Concat(tag, make([]byte, approvalSize))}
		c.sendEnvelope(route{Kind: routeSnapshot, Key: joining.ApprovalKey}, c.mutate(hushpb.Marshal(approvals)), nil)
	},
	func(c *groupFuzzCase) {
		link := testutil.RequireValue(c.victim.CreateLink(LinkOptions{GroupID: c.groupID}))
		header := testutil.RequireValue(c.sender.links.parseLink(textcode.GroupLink, link.Code, new(identifier)))
		c.sendRequest(header, header.getRoute())
	},
	func(c *groupFuzzCase) {
		header := linkHeader{MemberKey: c.victim.profile.MemberKey, SealingKey: deniable.ConvertPublicKey(c.victim.getGroup(c.groupID).getAuthorKeyPair().Public)}
		c.sendRequest(header, route{Kind: routeCheck, Key: header.deriveChannelKey()})
	},
	func(c *groupFuzzCase) {
		payload := c.sender.profile.newNamePayload()
		c.sendEnvelope(route{Kind: routePost}, c.sender.signPost(c.groupID, c.sender, c.mutate(hushpb.Marshal(payload))), payload)
	},
	func(c *groupFuzzCase) {
		state := c.sender.getGroup(c.groupID).state
		payload := &hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: testutil.RequireValue(state.BuildChange(nil, [][32]byte{{1}}, false))}}
		c.sendEnvelope(route{Kind: routeChange, Key: state.GetChangeKey()}, c.sender.signPost(c.groupID, c.sender, c.mutate(hushpb.Marshal(payload))), nil)
	},
	func(c *groupFuzzCase) {
		testutil.PanicOnError(c.victim.db.Run(func() error { c.victim.changes.recordLoss(roundRange{c.round, c.round}); return nil }))
		c.sendEnvelope(route{Kind: routeFork, Key: group.DeriveForkKey(c.sender.getGroup(c.groupID).state.Key)},
			c.mutate(group.Retransmission{Trailer: []byte{1}}.Encode()), nil)
	},
	func(c *groupFuzzCase) {
		testutil.PanicOnError(c.victim.db.Run(func() error { c.victim.changes.recordLoss(roundRange{c.round, c.round}); return nil }))
		state := c.sender.getGroup(c.groupID).state
		payload := &hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: testutil.RequireValue(state.BuildChange(nil, nil, false))}}
		change := c.sender.signPost(c.groupID, c.sender, c.mutate(hushpb.Marshal(payload)))
		c.sendEnvelope(route{Kind: routeFork, Key: group.DeriveForkKey(state.Key)},
			group.Retransmission{Round: math.MaxUint64, Envelope: change}.Encode(), nil)
	},
	func(c *groupFuzzCase) {
		key, payload := deriveResendKey(group.DeriveForkKey(c.sender.getGroup(c.groupID).state.Key)), c.sender.profile.newNamePayload()
		testutil.PanicOnError(c.sender.SetAnnouncementOnly(c.groupID, false))
		c.runUntilIdle()
		sealed := append(make([]byte, symmetric.Overhead), c.sender.signPost(c.groupID, c.sender, c.mutate(hushpb.Marshal(payload)))...)
		symmetric.Seal(key, nil, sealed)
		copied := hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_ResentPost{ResentPost: sealed}})
		c.sendEnvelope(route{Kind: routePost}, c.sender.signPost(c.groupID, c.sender, copied), payload)
	},
}

func listGroupFuzzSeeds() [][]byte {
	zeros, ones := make([]byte, 32), bytes.Repeat([]byte{0xff}, 32)
	return [][]byte{
		nil, {0xff}, zeros,
		encodeWelcome(&hushpb.GroupWelcome{Round: math.MaxUint64}),
		encodeWelcome(&hushpb.GroupWelcome{SnapshotKey: zeros}),
		hushpb.Marshal(&hushpb.Payload{IsPaired: true, Seed: []byte{1}, Content: ones, PairedName: ones, AuthorProof: ones, Sequence: math.MaxUint64}),
		hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_GroupRefusal{GroupRefusal: hushpb.GroupRefusal_GROUP_REFUSAL_REMOVED}}),
		hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_GroupRequest{GroupRequest: &hushpb.GroupRequest{WelcomeKey: zeros, ReadRound: math.MaxUint64}}}),
		hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: &hushpb.GroupChange{EphemeralKey: zeros, RemovedMemberKeys: [][]byte{{1}}}}}),
		hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: &hushpb.GroupChange{}}}),
		hushpb.Marshal(&hushpb.Payload{Control: &hushpb.Payload_ContactOffer{ContactOffer: []byte{1}}}),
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
		for groupID, conversation := range c.victim.conversations.byID {
			_, _ = c.victim.Send(groupID.String(), "text") // The envelope may have ended the right to post.
			s.runUntilIdle()
			s.expectReportable(c.victim, groupID.String())
			expectEqual(t, "VersionRound is in the future", conversation.Group.VersionRound > s.round, false)
		}
		testutil.PanicOnError(c.victim.db.Err())
	})
}
