package client

import (
	"crypto/rand"
	"strings"
	"testing"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// invalidTrailers are the trailers that honest hops produce for a dishonest sender's onion.
var invalidTrailers = map[string]func(s *simulation, sender, accomplice *member, slot session.Slot) []byte{
	"wrong mask": func(s *simulation, sender, _ *member, slot session.Slot) []byte {
		masks := slot.Seed.DeriveMaskSeeds(s.round)
		masks[s.round%franking.HopCount][0] ^= 1
		return s.chain.RunHops(s.chain.SignTag(sender.getPrivateKey(), s.round, slot.Seed.ComputeTag(s.round, slot.Content)), masks, nil)
	},
	"wrong tag": func(s *simulation, sender, _ *member, slot session.Slot) []byte {
		return s.chain.BuildTrailer(sender.getPrivateKey(), s.round, slot.Seed,
			payloads.NewContentPayload(franking.Content{Kind: franking.KindText, Text: "polite"}).Content)
	},
	"wrong round": func(s *simulation, sender, _ *member, slot session.Slot) []byte {
		return s.chain.RunHops(s.chain.SignTag(sender.getPrivateKey(), s.round, slot.Seed.ComputeTag(s.round-1, slot.Content)),
			slot.Seed.DeriveMaskSeeds(s.round-1), nil)
	},
	"another account": func(s *simulation, _, accomplice *member, slot session.Slot) []byte {
		return s.chain.BuildTrailer(accomplice.getPrivateKey(), s.round, slot.Seed, slot.Content)
	},
}

func TestUnreportableContentIsNeverShown(t *testing.T) {
	for name, buildTrailer := range invalidTrailers {
		t.Run(name, func(t *testing.T) {
			s, victim, sender, id := newContactPair(t)
			accomplice, stranger := s.addMember("Accomplice"), s.addMember("Stranger")
			groupID := s.createGroup(sender, victim, accomplice)
			ownGroupID, abusiveGroupID := testutil.RequireValue(victim.CreateGroup("Own")).ID, testutil.RequireValue(sender.CreateGroup("abuse")).ID
			testutil.RequireValue(victim.JoinGroup(testutil.RequireValue(sender.CreateLink(LinkOptions{GroupID: abusiveGroupID})).Code, "", ""))
			s.runUntilIdle()

			for _, m := range []*member{sender, stranger} {
				m.buildTrailer = func(slot session.Slot) []byte { return buildTrailer(s, m, accomplice, slot) }
				m.slotCount = 16
			}
			sender.sendText(id, "abuse")
			sender.sendText(groupID, "abuse")
			testutil.PanicOnError(sender.RenameGroup(groupID, "abuse"))
			s.runRounds(2) // Posts wait for the announcement of a new name.
			testutil.PanicOnError(sender.SetDisplayName("abuse"))
			testutil.RequireValue(sender.AcceptRequest(testutil.RequireValue(sender.ListRequests())[0].ID, ""))
			testutil.RequireValue(stranger.AddContact(testutil.RequireValue(victim.CreateLink(LinkOptions{})).Code, "", "abuse"))
			testutil.RequireValue(stranger.JoinGroup(testutil.RequireValue(victim.CreateLink(LinkOptions{GroupID: ownGroupID})).Code, "", "abuse"))
			s.runRounds(6)
			sender.isOffline, stranger.isOffline = true, true
			s.runUntilIdle()
			countShown := func() (count int) {
				for _, list := range []schema.Table{schema.TableHistory, schema.TableNames} {
					for _, message := range database.ListValues[schema.Message](&victim.env.DB, list.BuildKey()) {
						count += strings.Count(message.Content.Text, "abuse")
					}
				}
				return count
			}
			expectEqual(t, "shown items", countShown(), 0)
			expectError(t, getError(victim.FindConversation("abuse")), ErrNotFound)

			// The control: the same names and requests, franked honestly, are shown.
			sender.isOffline, stranger.isOffline, sender.buildTrailer, stranger.buildTrailer = false, false, nil, nil
			s.runUntilIdle()
			expectEqual(t, "shown items", countShown(), 7)
		})
	}
}

func TestWithheldFragmentShowsNothing(t *testing.T) {
	s, victim, sender, id := newContactPair(t)
	sender.sendText(id, strings.Repeat("abuse ", 200))
	sender.outbox.Entries[0].Fragments[2].IsStored = true
	sender.sendText(id, "later")
	s.runUntilIdle()
	s.expectTexts(victim, id, "later")
}

func TestGarbageAndDuplicateRecordsAreSkipped(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.alterSlot = func(_ *member, slot *session.Slot) {
		if write := slot.Operation; write.Kind == onion.OperationWrite {
			for _, earlier := range s.mailboxes[write.Address] {
				earlier.Index = uint64(len(s.mailboxes[write.Address]))
				s.mailboxes[write.Address] = append(s.mailboxes[write.Address], earlier)
			}
			rand.Read(write.WriteID[:])
			s.appendRecord(write, nil)
		}
	}
	for _, text := range []string{"one", "two"} {
		alice.sendText(id, text)
		s.runUntilIdle()
	}
	s.expectTexts(bob, id, "one", "two")
	expectEqual(t, "notice count", len(testutil.RequireValue(bob.ListNotices())), 0)
}

// enqueuePost queues envelope on the channel with key, bypassing every check of the API.
func (m *member) enqueuePost(groupID string, key channel.Key, envelope []byte, payload *hushpb.Payload) (entry *schema.OutboxEntry) {
	testutil.PanicOnError(m.updateConversation(groupID, func(conversation *schema.Conversation) error {
		entry = m.outbox.EnqueueEnvelope(conversation, schema.Route{Kind: schema.RouteSnapshot, Key: key}, envelope, payload)
		return nil
	}))
	return entry
}

func (m *member) getGroup(groupID string) *schema.Group {
	return m.conversations.Table.ByID[schema.ParseID(groupID)].Group
}

func (m *member) signPost(groupID string, claimed *member, payload []byte) []byte {
	id := schema.ParseID(groupID)
	return group.SignPost(id[:], claimed.env.Profile.MemberKey, m.getGroup(groupID).AuthorSeed, payload)
}

func TestGroupMembersCannotBeShownDifferentContent(t *testing.T) {
	s := newSimulation(t)
	sender, first, second := s.addMember("Sender"), s.addMember("First"), s.addMember("Second")
	groupID := s.createGroup(sender, first, second)
	second.isOffline = true
	sender.sendText(groupID, "polite")
	seed := sender.outbox.Entries[0].Seed
	s.runUntilIdle()

	// The mailbox colludes, and serves the second member another body with the same seed and trailer.
	payload := payloads.NewContentPayload(franking.Content{Kind: franking.KindText, Text: "abuse"})
	payload.Seed = seed[:]
	mailbox := channel.Mailbox{
		Key: sender.getGroup(groupID).State.Key, Period: channel.FindPeriod(s.network, s.round, true), Guard: channel.Guard{IsGuarded: true},
	}
	records, bodySize := s.mailboxes[mailbox.DeriveAddress()], s.network.OnionLayout.RecordBodySize
	last := &records[len(records)-1]
	last.WriteID, last.Body = mailbox.Seal(channel.Split(sender.signPost(groupID, sender, hushpb.Marshal(payload)), bodySize, false)[0],
		0, bodySize)
	second.isOffline = false
	s.runUntilIdle()
	s.expectTexts(first, groupID, "polite")
	s.expectTexts(second, groupID)
}

func TestAdminCannotPostAsAnotherMember(t *testing.T) {
	s := newSimulation(t)
	admin, reader, framed := s.addMember("Admin"), s.addMember("Reader"), s.addMember("Framed")
	groupID := s.createGroup(admin, reader)
	testutil.PanicOnError(admin.updateConversation(groupID, func(conversation *schema.Conversation) error {
		authorKey := franking.DerivePublicKey(conversation.Group.AuthorSeed)
		return admin.groupjoins.Admissions.ApproveGroupRequest(conversation, framed.env.Profile.MemberKey,
			requests.RequestRecord{AuthorKey: authorKey})
	}))
	s.runUntilIdle()
	expectEqual(t, "member count", reader.findConversation(groupID).MemberCount, 3)
	for _, claimed := range []*member{framed, admin} {
		payload := payloads.NewContentPayload(franking.Content{Kind: franking.KindText, Text: "by " + claimed.env.Profile.Name})
		admin.enqueuePost(groupID, admin.getGroup(groupID).State.Key, admin.signPost(groupID, claimed, hushpb.Marshal(payload)), payload)
	}
	s.runUntilIdle()
	s.expectTexts(reader, groupID, "by Admin")
}

func TestRecipientsEnforceAdminRules(t *testing.T) {
	s := newSimulation(t)
	admin, intruder := s.addMember("Admin"), s.addMember("Intruder")
	groupID := s.createGroup(admin, intruder)
	testutil.PanicOnError(admin.SetAnnouncementOnly(groupID, true))
	s.runUntilIdle()
	expectError(t, getError(intruder.Send(groupID, "text")), ErrNotAllowed)
	expectError(t, intruder.RenameGroup(groupID, "Mine"), ErrNotAllowed)
	state := intruder.getGroup(groupID).State
	for _, payload := range []*hushpb.Payload{
		payloads.NewContentPayload(franking.Content{Kind: franking.KindText, Text: "text"}),
		payloads.NewContentPayload(franking.Content{Kind: franking.KindGroupName, Text: "Mine"}),
		{Control: &hushpb.Payload_GroupChange{GroupChange: testutil.RequireValue(state.BuildChange(nil, nil, false))}},
	} {
		intruder.enqueuePost(groupID, state.Key, intruder.signPost(groupID, intruder, hushpb.Marshal(payload)), payload)
	}
	admin.sendText(groupID, "announcement")
	s.runUntilIdle()
	s.expectTexts(admin, groupID, "announcement")
	s.expectTexts(intruder, groupID, "announcement")
	expectEqual(t, "IsAnnouncementOnly", admin.findConversation("Tenants").IsAnnouncementOnly, true)
}

// A removed member copies a fragment of its removal to the previous channel, which a lagging reader still follows.
func TestCopiedFragmentCannotHideAChange(t *testing.T) {
	s := newSimulation(t)
	admin, reader, removed := s.addMember("Admin"), s.addMember("Reader"), s.addMember("Removed")
	groupID := testutil.RequireValue(introduceGroup("Large", admin.Client, append(s.addOfflineClients(150), reader.Client, removed.Client)))
	previousKey := admin.getGroup(groupID).State.Key
	reader.isOffline, removed.isOffline = true, true
	testutil.PanicOnError(admin.SetAnnouncementOnly(groupID, true))
	s.runUntilIdle()
	testutil.PanicOnError(admin.RemoveGroupMember(groupID, removed.GetProfile().Member))
	fragments := admin.outbox.Entries[1].Fragments // The notice is first.
	admin.sendText(groupID, "after the removal")
	s.runUntilIdle()
	copies := admin.enqueuePost(groupID, previousKey, []byte("filler"), nil)
	for generation := range 20 {
		for _, fragment := range fragments[1:] {
			copies.Fragments = append(copies.Fragments, &schema.OutboxFragment{Fragment: fragment.Fragment, Generation: uint8(generation)})
		}
	}
	s.runUntilIdle()
	// Only the head of the change gets through until the copies have been read.
	changeAddress := fragments[0].Mailbox.DeriveAddress()
	s.alterSlot = func(_ *member, slot *session.Slot) {
		if slot.Operation.Address == changeAddress && slot.Operation.StartIndex > 0 {
			*slot = session.Slot{}
		}
	}
	reader.isOffline = false
	s.runRounds(40)
	s.alterSlot = nil
	s.runUntilIdle()
	s.expectTexts(reader, groupID, "after the removal")
}

// One admin sets an abusive name, and another approves a request. A report must not name the second.
func TestAdminDoesNotFrankAnotherAdminsGroupName(t *testing.T) {
	s := newSimulation(t)
	approver, author, joiner := s.addMember("Approver"), s.addMember("Author"), s.addMember("Joiner")
	groupID := s.createGroup(approver, author)
	testutil.PanicOnError(approver.SetGroupAdmin(groupID, author.GetProfile().Member, true))
	s.runUntilIdle()
	testutil.PanicOnError(author.RenameGroup(groupID, "abuse"))
	s.joinGroup(groupID, approver, joiner)
	preview := testutil.RequireValue(joiner.PreviewReport(joiner.findConversation(groupID).DisplayNameID))
	expectEqual(t, "name and sender", [2]string{preview.Text, preview.Sender}, [2]string{"abuse", author.GetProfile().Member})

	// An author that returns and repeats its name for a new member does not undo a later renaming.
	author.isOffline = true
	s.joinGroup(groupID, approver, s.addMember("Second joiner"))
	testutil.PanicOnError(approver.RenameGroup(groupID, "Restored"))
	s.runUntilIdle()
	author.isOffline = false
	s.runUntilIdle()
	for _, m := range s.members {
		expectEqual(t, m.env.Profile.Name+"'s group name", m.findConversation(groupID).DisplayName, "Restored")
	}
}
