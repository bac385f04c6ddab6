package client

import (
	"crypto/subtle"
	"slices"
	"testing"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/testutil"
)

// claimMemberKey makes impostor claim the member key of victim. Hop 3 changes the sender binding of each of its trailers to match.
func (s *simulation) claimMemberKey(impostor, victim *member) {
	accountKey := impostor.env.Profile.MemberKey
	impostor.env.Profile.MemberKey = victim.env.Profile.MemberKey
	impostor.buildTrailer = func(slot session.Slot) []byte {
		masks := slot.Seed.DeriveMaskSeeds(s.round)
		tag := s.chain.SignTag(impostor.getPrivateKey(), s.round, slot.Seed.ComputeTag(s.round, slot.Content))
		return s.chain.RunHops(tag, masks, func(position int, trailer []byte) {
			if position != 3 {
				return
			}
			binding := trailer[len(trailer)-franking.SenderBindingSize:]
			for _, memberKey := range [][32]byte{accountKey, victim.env.Profile.MemberKey} {
				mac := symmetric.ComputeMAC(masks[0][:], []byte("hush/v1/sender-binding\x00"), memberKey[:])
				subtle.XORBytes(binding, binding, mac[:len(binding)])
			}
		})
	}
}

func (m *member) countRequests() int { return len(testutil.RequireValue(m.ListRequests())) }

func TestHopAndAccountCannotForgeARequest(t *testing.T) {
	// The control is a profile that accepts unauthenticated records, as it does those from before its upgrade.
	for firstProofRound, expectedCount := range map[uint64]int{1: 0, 1000: 2} {
		s := newSimulation(t)
		admin, victim, impostor := s.addMember("Admin"), s.addMember("Victim"), s.addMember("Victim")
		groupID := s.createGroup(admin, victim)
		admin.env.Profile.FirstProofRound = firstProofRound
		s.claimMemberKey(impostor, victim)
		testutil.RequireValue(impostor.AddContact(testutil.RequireValue(admin.CreateLink(LinkOptions{})).Code, "", "threat"))
		testutil.RequireValue(impostor.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: groupID})).Code, "", "new laptop"))
		s.runUntilIdle()
		expectEqual(t, "request count", admin.countRequests(), expectedCount)
	}
}

func TestHopAndAccountCannotAnswerFromAForgedLink(t *testing.T) {
	s := newSimulation(t)
	reader, victim, impostor := s.addMember("Reader"), s.addMember("Victim"), s.addMember("Victim")
	s.claimMemberKey(impostor, victim)
	impostor.env.Profile.FirstProofRound = 1000 // The impostor cannot verify the requests, and accepts them anyway.
	groupID := testutil.RequireValue(impostor.CreateGroup("threat")).ID
	contact := testutil.RequireValue(reader.AddContact(testutil.RequireValue(impostor.CreateLink(LinkOptions{})).Code, "", ""))
	testutil.RequireValue(reader.JoinGroup(testutil.RequireValue(impostor.CreateLink(LinkOptions{GroupID: groupID})).Code, "", ""))
	s.runUntilIdle()
	expectEqual(t, "request count", impostor.countRequests(), 2)
	impostor.trustRequesters()
	s.acceptRequests(impostor)
	text := impostor.sendText(contact.ID, "threat")
	s.runUntilIdle()
	expectEqual(t, "state of the forged text", impostor.getState(text), MessageDelivered)
	for _, id := range []string{contact.ID, groupID} {
		s.expectTexts(reader, id)
		expectEqual(t, "display name", reader.findConversation(id).DisplayName, "")
		expectEqual(t, "state", reader.findConversation(id).State, ConversationPending)
	}
}

func TestContactsStopSendingMACsOnceAuthenticated(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	bob.sendText(id, "answer")
	s.runUntilIdle()
	for _, m := range []*member{alice, bob} {
		contact := m.conversations.Table.ByID[schema.ParseID(id)].Contact
		expectEqual(t, "AwaitsProof or OwesProof", contact.IsPeerProofPending || contact.IsOwnProofPending, false)
	}
}

func TestOpeningAnEarlierProfileRequiresProofsFromThenOn(t *testing.T) {
	s := newSimulation(t)
	m := s.addMember("Member")
	testutil.PanicOnError(m.env.DB.Run(func() error { m.env.Profile.FirstProofRound = 0; m.env.DB.SaveRecord(&m.env.Profile); return nil }))
	s.restartMember(m)
	upgradeRound := s.round
	s.runRounds(10)
	s.restartMember(m)
	expectEqual(t, "FirstProofRound", m.env.Profile.FirstProofRound, upgradeRound+1)
	backdated := &schema.ReceivedEnvelope{Head: schema.Head{Round: s.round}, CompletionRound: upgradeRound}
	expectEqual(t, "an envelope with a backdated last fragment needs no proof",
		authentication.PrecedesProofs(&m.env.Profile, backdated), false)
}

func (m *member) findGroupMember(groupID string, other *member) GroupMember {
	members := testutil.RequireValue(m.ListGroupMembers(groupID))
	return members[slices.IndexFunc(members, func(entry GroupMember) bool { return entry.Member == other.GetProfile().Member })]
}

func TestHopAndAdminCannotPostAsAnotherMember(t *testing.T) {
	for name, isVictimInGroup := range map[string]bool{"added entry": false, "replaced author key": true} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t)
			admin, reader, victim, impostor := s.addMember("Admin"), s.addMember("Reader"), s.addMember("Victim"), s.addMember("Victim")
			id, expectedEvent := s.createGroup(admin, reader), "Admin added ?"
			if isVictimInGroup {
				s.joinGroup(id, admin, victim)
				expectEqual(t, "the victim's name", reader.findGroupMember(id, victim).DisplayName, "Victim")
				expectedEvent = "Admin key_replaced ?"
			}
			// The admin accepts an unauthenticated request, and hands over the group's state.
			s.claimMemberKey(impostor, victim)
			admin.env.Profile.FirstProofRound, impostor.env.Profile.FirstProofRound = 1000, 1000
			testutil.RequireValue(impostor.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
			s.runUntilIdle()
			testutil.PanicOnError(admin.updateConversation(id, func(conversation *schema.Conversation) error {
				admin.conversations.Authors.UpdateAuthor(conversation, victim.env.Profile.MemberKey, func(author *schema.Author) {
					author.AddProvenKey(impostor.getGroup(id).GetAuthorKeyPair().Public)
				})
				return nil
			}))
			s.acceptRequests(admin)
			post := impostor.sendText(id, "forged")
			s.runUntilIdle()
			expectEqual(t, "state of the forged post", impostor.getState(post), MessageDelivered)
			// The control: the trailer alone names the victim.
			expectEqual(t, "sender without proofs", testutil.RequireValue(admin.GetMessage(post.ID)).Sender, victim.GetProfile().Member)
			s.expectTexts(reader, id)
			s.expectHistory(reader, id, expectedEvent, "? withheld")
			expectEqual(t, "roster entry", reader.findGroupMember(id, victim),
				GroupMember{Member: victim.GetProfile().Member, IsUnauthenticated: true})
		})
	}
}

func TestNewMemberAuthenticatesEveryAuthorOfALargeGroup(t *testing.T) {
	for delay := range 8 {
		s := newSimulation(t)
		admin, author, joiner := s.addMember("Admin"), s.addMember("Author"), s.addMember("Joiner")
		id := testutil.RequireValue(introduceGroup("Large", admin.Client,
			append(s.addOfflineClients(groupannounce.MaxNamedGroupSize), author.Client)))
		s.joinGroup(id, admin, joiner)
		expectEqual(t, "IsUnauthenticated before a post", joiner.findGroupMember(id, author).IsUnauthenticated, true)
		// The announcement is stored before, with or after a change.
		joiner.isOffline = true
		for round := range 8 {
			if round == 4 {
				testutil.PanicOnError(admin.SetGroupAdmin(id, joiner.GetProfile().Member, true))
			}
			if round == delay {
				author.sendText(id, "post")
			}
			s.runRound()
		}
		s.runUntilIdle()
		joiner.isOffline = false
		s.runUntilIdle()
		s.expectTexts(joiner, id, "post")
		expectEqual(t, "name", joiner.findGroupMember(id, author).DisplayName, "Author")
	}
}

// trustRequesters lets an impostor accept the group requests that it cannot verify.
func (m *member) trustRequesters() {
	testutil.PanicOnError(m.env.DB.Run(func() error {
		for _, conversation := range m.conversations.Table.ByID {
			for _, requester := range m.groupannounce.Welcomer.ListRequesters(conversation) {
				m.conversations.Authors.MarkAuthenticated(conversation, requester)
			}
		}
		return nil
	}))
}
