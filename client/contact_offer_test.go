package client

import (
	"bytes"
	"testing"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func newGroupOfThree(t *testing.T) (s *simulation, alice, bob, carol *member, groupID string) {
	s = newSimulation(t)
	alice, bob, carol = s.addMember("Alice"), s.addMember("Bob"), s.addMember("Carol")
	return s, alice, bob, carol, s.createGroup(alice, bob, carol)
}

func TestGroupMemberBecomesContact(t *testing.T) {
	s, alice, bob, carol, groupID := newGroupOfThree(t)
	testutil.PanicOnError(alice.SetAnnouncementOnly(groupID, true))
	s.runUntilIdle()
	s.alterSlot = func(_ *member, slot *session.Slot) {
		if slot.Operation.Kind == onion.OperationWrite {
			expectEqual(t, "bucket of an offer's write", slot.Operation.Bucket, onion.BucketGuarded)
		}
	}
	link := testutil.RequireValue(bob.RequestGroupContact(groupID, carol.GetProfile().Member, "about the lease"))
	expectEqual(t, "recipient", [2]string{link.Member, link.MemberName}, [2]string{carol.GetProfile().Member, "Carol"})
	s.runUntilIdle()
	s.alterSlot = nil
	expectEqual(t, "the admin's request count", len(testutil.RequireValue(alice.ListRequests())), 0)
	for key, value := range alice.env.DB.Scan(store.Span{Start: []byte{0}, End: []byte{0xff}}) {
		expectEqual(t, "the admin stores the note", bytes.Contains(append(key, value...), []byte("about the lease")), false)
	}

	s.restartMember(bob)
	s.restartMember(carol)
	request := s.getOnlyRequest(carol)
	expectEqual(t, "request", [3]string{request.Name, request.Note, request.Member},
		[3]string{"Bob", "about the lease", bob.GetProfile().Member})
	s.expectReportable(carol, request.ConversationID)
	bob.isOffline = true
	id := testutil.RequireValue(carol.AcceptRequest(request.ID, "")).ID
	carol.sendText(id, "yes?")
	s.runUntilIdle()
	expectEqual(t, "HasAcceptedOffer", carol.findConversation(id).HasAcceptedOffer, true)
	bob.isOffline = false
	s.runUntilIdle()
	bob.sendText(id, "thanks")
	s.runUntilIdle()
	for _, m := range []*member{bob, carol} {
		s.expectHistory(m, id, "Bob requested about the lease", "Carol: yes?", "Bob: thanks")
		expectEqual(t, "state", m.findConversation(id).State, ConversationActive)
		expectEqual(t, "request and link count", len(testutil.RequireValue(m.ListRequests()))+len(testutil.RequireValue(m.ListLinks())), 0)
	}
	s.expectNoNotices()
	expectError(t, getError(bob.RequestGroupContact(groupID, carol.GetProfile().Member, "")), ErrExists)
	expectError(t, getError(bob.RequestGroupContact(groupID, bob.GetProfile().Member, "")), ErrNotFound)
}

func TestOffersInBothDirectionsConverge(t *testing.T) {
	s, _, bob, carol, groupID := newGroupOfThree(t)
	testutil.RequireValue(bob.RequestGroupContact(groupID, carol.GetProfile().Member, ""))
	testutil.RequireValue(carol.RequestGroupContact(groupID, bob.GetProfile().Member, ""))
	s.acceptRequests(bob)
	id := bob.findConversation("Carol").ID
	bob.sendText(id, "hello")
	s.runUntilIdle()
	s.expectTexts(carol, id, "hello")
	for _, m := range []*member{bob, carol} {
		expectEqual(t, "request and link count", len(testutil.RequireValue(m.ListRequests()))+len(testutil.RequireValue(m.ListLinks())), 0)
	}
}

func TestOfferedLinkAdmitsOnlyItsRecipient(t *testing.T) {
	s, alice, bob, carol, groupID := newGroupOfThree(t)
	carol.setMemberBlocked(bob, true)
	link := testutil.RequireValue(bob.RequestGroupContact(groupID, carol.GetProfile().Member, ""))
	testutil.RequireValue(alice.AddContact(link.Code, "", ""))
	s.runUntilIdle()
	expectEqual(t, "the blocker's request count", len(testutil.RequireValue(carol.ListRequests())), 0)
	expectEqual(t, "Bob's conversation count", len(bob.conversations.Table.ByID), 1)
	expectEqual(t, "Bob's link count", len(testutil.RequireValue(bob.ListLinks())), 1)
}

func TestReplayedOfferLeavesAnActiveContactActive(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	backup := bob.takeBackup()
	testutil.PanicOnError(alice.DeleteConversation(id))
	testutil.RequireValue(alice.RequestGroupContact(groupID, bob.GetProfile().Member, ""))
	s.runUntilIdle()
	alice.isOffline = true
	bob = s.replaceProfile(bob, backup)
	expectEqual(t, "state", bob.findConversation(id).State, ConversationActive)
	texts := s.exchangeTexts(id, "text ", 1, bob)
	alice.isOffline = false
	s.runUntilIdle()
	s.expectTexts(alice, id, texts...)
	expectEqual(t, "state after the contact's answer", bob.findConversation(id).State, ConversationActive)
}

func TestRestoredProfileAnswersAnOfferThatItsLostCopyMissed(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	backup := bob.takeBackup()
	s.runUntilIdle()
	bob.isOffline = true
	testutil.PanicOnError(alice.DeleteConversation(id))
	testutil.RequireValue(alice.RequestGroupContact(groupID, bob.GetProfile().Member, ""))
	s.replaceProfile(bob, backup)
	expectEqual(t, "state", alice.findConversation(id).State, ConversationActive)
}
