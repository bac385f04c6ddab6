package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func TestPostsFromBeforeABlockAppearAfterIt(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	id := s.createGroup(alice, bob)
	bob.isOffline = true
	texts := s.exchangeTexts(id, "before ", 3, alice)
	s.runRounds(10)
	bob.setMemberBlocked(alice, true)
	bob.isOffline = false
	s.exchangeTexts(id, "during ", 1, alice)
	s.expectTexts(bob, id)
	s.restartMember(bob)
	for _, isBlocked := range []bool{false, true, false} {
		bob.setMemberBlocked(alice, isBlocked)
		s.runUntilIdle()
		s.expectTexts(bob, id, texts...)
	}
}

func TestRequestFromBeforeABlockAppearsAfterIt(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	owner.isOffline = true
	testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "threat"))
	s.runRounds(10)
	owner.setMemberBlocked(requester, true)
	owner.isOffline = false
	s.runUntilIdle()
	counts := [2]int{owner.countRequests(), len(testutil.RequireValue(owner.ListDismissedRequests()))}
	expectEqual(t, "open and dismissed request counts", counts, [2]int{0, 1})
	owner.setMemberBlocked(requester, false)
	expectEqual(t, "request count", owner.countRequests(), 1)
}

// leaveWithDeferredPost has bob fetch alice's post during a later block, and then leave the group.
func leaveWithDeferredPost(t *testing.T) (s *simulation, alice, bob *member, post Message) {
	s, alice, bob, _ = newContactPair(t)
	id := s.createGroup(alice, bob)
	bob.isOffline = true
	post = alice.sendText(id, "before the block")
	s.runRounds(20)
	bob.setMemberBlocked(alice, true)
	bob.isOffline = false
	s.runUntilIdle()
	testutil.PanicOnError(bob.LeaveGroup(id))
	s.runUntilIdle()
	s.runRounds(300)
	s.expectTexts(bob, id)
	return s, alice, bob, post
}

func TestPostFromBeforeABlockOutlastsADeparture(t *testing.T) {
	s, alice, bob, post := leaveWithDeferredPost(t)
	bob.setMemberBlocked(alice, false)
	s.expectTexts(bob, post.ConversationID, post.Text)
}

func TestDeletingAChatErasesItsDeferredPosts(t *testing.T) {
	_, _, bob, post := leaveWithDeferredPost(t)
	testutil.PanicOnError(bob.DeleteConversation(post.ConversationID))
	bob.env.DB.View(func() {
		expectEqual(t, "count of deferred values", len(bob.env.DB.ListKeys(messages.BuildDeferredPrefix(schema.ParseID(post.ConversationID)))), 0)
	})
}

func TestBlockedAdminsRenameAppliesAfterTheBlock(t *testing.T) {
	for _, variant := range []string{"before", "during", "superseded"} {
		s, id := newGroupWithAdmins(t, 2, "Blocked", "Other", "Reader")
		blocked, other, reader := s.members[0], s.members[1], s.members[2]
		testutil.PanicOnError(blocked.RenameGroup(id, "before"))
		s.runOnly(blocked)
		reader.setMemberBlocked(blocked, true)
		if s.runOnly(s.members...); variant != "before" {
			testutil.PanicOnError(map[string]*member{"during": blocked, "superseded": other}[variant].RenameGroup(id, variant))
			s.runUntilIdle()
		}
		expectEqual(t, "the name is unchanged", reader.findConversation(id).DisplayName == "Tenants", variant != "superseded")
		reader.setMemberBlocked(blocked, false)
		expectEqual(t, "name", reader.findConversation(id).DisplayName, variant)
		s.expectReportable(reader, id)
	}
}
