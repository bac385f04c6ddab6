package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestBlockHoldsAQueuedRename(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	testutil.PanicOnError(alice.SetDisplayName("Renamed"))
	for _, isBlocked := range []bool{true, false} {
		alice.setMemberBlocked(bob, isBlocked)
		s.restartMember(alice)
		s.runUntilIdle()
		expectEqual(t, "DisplayName", testutil.RequireValue(bob.FindConversation(id)).DisplayName,
			map[bool]string{true: "Alice", false: "Renamed"}[isBlocked])
	}
}

func TestBlockOrDeletionStopsAQueuedAcceptance(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		s := newSimulation(t)
		owner, requester := s.addMember("Owner"), s.addMember("Requester")
		id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID
		s.runUntilIdle()
		testutil.RequireValue(owner.AcceptRequest(testutil.RequireValue(owner.ListRequests())[0].ID, ""))
		if isDeleted {
			testutil.PanicOnError(owner.DeleteConversation(id))
		} else {
			owner.setMemberBlocked(requester, true)
		}
		s.runUntilIdle()
		conversation := testutil.RequireValue(requester.FindConversation(id))
		expectEqual(t, "State", conversation.State, ConversationPending)
		expectEqual(t, "DisplayName", conversation.DisplayName, "")

		owner.setMemberBlocked(requester, false)
		s.runRounds(4)
		texts := s.exchangeTexts(id, "text ", 1, requester)
		if isDeleted {
			s.acceptRequests(owner)
		}
		s.expectTexts(owner, id, texts...)
		expectEqual(t, "DisplayName after the acceptance", testutil.RequireValue(requester.FindConversation(id)).DisplayName, "Owner")
	}
}

func TestBlockOrRevocationCancelsAQueuedOffer(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		s, id := newGroupWithAdmins(t, 1, "Sender", "Recipient")
		sender, recipient := s.members[0], s.members[1]
		linkCount := len(testutil.RequireValue(sender.ListLinks()))
		link := testutil.RequireValue(sender.RequestGroupContact(id, recipient.GetProfile().Member, "note"))
		if isRevoked {
			testutil.PanicOnError(sender.RevokeLink(link.ID))
		} else {
			sender.setMemberBlocked(recipient, true)
		}
		s.expectTexts(recipient, id, s.exchangeTexts(id, "post ", 1, sender)...)
		expectEqual(t, "the recipient's requests", recipient.countRequests(), 0)
		expectEqual(t, "the sender's links", len(testutil.RequireValue(sender.ListLinks())), linkCount)
	}
}
