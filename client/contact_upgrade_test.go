package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// discardEnvelope leaves what release 1 keeps of m's delivered message: no seed, and no envelope of its conversation.
func (m *member) discardEnvelope(message Message) {
	testutil.PanicOnError(m.env.DB.Run(func() error {
		stored := m.messages.FindMessage(schema.ParseID(message.ID))
		stored.Seed = nil
		m.messages.PutMessage(stored)
		m.env.DB.DeletePrefix(schema.TableSentEnvelopes.BuildKey(stored.ConversationID[:]))
		return nil
	}))
}

func TestTextOfAnOwnerOnRelease1IsShownAfterItsUpgrade(t *testing.T) {
	for _, delay := range []time.Duration{0, 20 * 24 * time.Hour} {
		for _, isRenewalLate := range []bool{false, true} {
			s := newSimulation(t)
			owner, requester := s.addMember("Owner"), s.addMember("Requester")
			id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID
			s.runUntilIdle()
			requester.isOffline = true
			contact := owner.conversations.Table.ByID[schema.ParseID(id)].Contact
			contact.IsOwnProofPending = false
			s.acceptRequests(owner)
			message := owner.sendText(id, "unproven")
			s.runUntilIdle()
			owner.discardEnvelope(message)
			owner.isOffline, requester.isOffline = true, false
			s.runUntilIdle()
			s.expectTexts(requester, id)

			s.skipTime(delay)
			owner.isOffline, contact.IsOwnProofPending = false, true
			for endRound := s.round + 100; s.round < endRound; s.runRound() {
				for _, entry := range owner.outbox.Entries {
					if isRenewalLate && !entry.FindRenewedID().IsZero() {
						entry.Fragments[0].RetryRound = endRound
					}
				}
			}
			s.runUntilIdle()
			s.expectTexts(requester, id, message.Text)
			s.expectSameDelivery(message, owner, requester)
			expectEqual(t, "gaps", requester.formatGaps(id), "")
		}
	}
}

// Release 1 discards each resend request, so their interval grows.
func TestFirstProofEndsTheBackoffOfAResendRequest(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID
	s.runUntilIdle()
	contact := owner.conversations.Table.ByID[schema.ParseID(id)].Contact
	requester.isOffline, contact.IsOwnProofPending = true, false
	s.acceptRequests(owner)
	texts := s.exchangeTexts(id, "unproven ", 1, owner)
	requester.isOffline = false
	s.runUntil(func() bool { return len(requester.resends.ByConversation) == 1 })
	requester.resends.ByConversation[schema.ParseID(id)].DueRound = s.round + s.network.CountRounds(24*time.Hour)
	contact.IsOwnProofPending = true
	texts = append(texts, s.exchangeTexts(id, "proven ", 1, owner)...)
	s.expectTexts(requester, id, texts...)
}

func TestTextOfAnIgnoredRequesterOnRelease1FailsWhenItAsksAgain(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	link := testutil.RequireValue(owner.CreateLink(LinkOptions{})).Code
	id := testutil.RequireValue(requester.AddContact(link, "", "")).ID
	testutil.PanicOnError(requester.updateContact(id, func(conversation *schema.Conversation) error {
		requester.outbox.RemoveEntries(requester.outbox.Entries[0])
		conversation.Contact.FirstRound = 0 // Release 1 keeps none.
		return nil
	}))
	message := requester.sendText(id, "early")
	s.runUntilIdle()
	s.skipTime(72 * time.Hour)
	testutil.RequireValue(requester.AddContact(link, "", ""))
	s.acceptRequests(owner)
	s.expectTexts(owner, id)
	expectEqual(t, "state", requester.getState(message), MessageFailed)
}

func TestUpgradeAsksToRepeatEachUnansweredRequest(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	groupLink := testutil.RequireValue(owner.CreateLink(LinkOptions{GroupID: s.createGroup(owner)})).Code
	testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", ""))
	testutil.RequireValue(requester.JoinGroup(groupLink, "", ""))
	testutil.PanicOnError(requester.env.DB.Run(func() error {
		requester.env.Profile.FirstProofRound = 0
		requester.env.DB.SaveRecord(&requester.env.Profile)
		return nil
	}))
	s.restartMember(requester)
	expectEqual(t, "notices", requester.formatNotices(), "request_unproven request_unproven")
	testutil.RequireValue(requester.JoinGroup(groupLink, "", ""))
	expectEqual(t, "notices after a repetition", requester.formatNotices(), "request_unproven")
	s.acceptRequests(owner)
	expectEqual(t, "notices after an acceptance", requester.formatNotices(), "")
}
