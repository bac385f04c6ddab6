package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func (s *simulation) expectStateMatchesHistory(sender, recipient *member, message Message) {
	s.t.Helper()
	s.runRounds(10)
	s.runUntilIdle()
	expected := MessageFailed
	if slices.Contains(recipient.listTexts(message.ConversationID), message.Text) {
		expected = MessageDelivered
	}
	expectEqual(s.t, "state", sender.getState(message), expected)
}

func TestRequestsThatAreReadInReverseOrderLoseNoText(t *testing.T) {
	for _, isAcceptedEarly := range []bool{false, true} {
		s := newSimulation(t)
		owner, requester := s.addMember("Owner"), s.addMember("Requester")
		firstLink := owner.createContactLink().Code
		owner = s.replaceProfile(owner, owner.takeBackup()) // It pauses the first link.
		id := testutil.RequireValue(requester.AddContact(firstLink, "", "")).ID
		message := requester.sendText(id, "text")
		s.runUntilIdle()
		s.skipTime(50 * time.Hour)
		testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", ""))
		if s.runUntilIdle(); isAcceptedEarly {
			s.acceptRequests(owner)
		}
		testutil.PanicOnError(owner.ConfirmRestore())
		s.acceptRequests(owner)
		if s.expectStateMatchesHistory(requester, owner, message); !isAcceptedEarly {
			s.expectTexts(owner, id, "text")
		}
	}
}

func TestRequestThatIsReadAfterAnOwnRequestLosesNoText(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	link := owner.createContactLink().Code
	owner = s.replaceProfile(owner, owner.takeBackup())
	id := testutil.RequireValue(requester.AddContact(link, "", "")).ID
	message := requester.sendText(id, "text")
	s.runUntilIdle()
	requester.isOffline = true
	s.skipDaysWithExpiry(3)
	testutil.RequireValue(owner.AddContact(requester.createContactLink().Code, "", ""))
	testutil.PanicOnError(owner.ConfirmRestore())
	s.runUntilIdle()
	requester.isOffline = false
	s.expectStateMatchesHistory(requester, owner, message)
	s.expectTexts(owner, id, "text")
}

func TestTextAroundAnOfferIsShownOrFails(t *testing.T) {
	for _, hoursBeforeOffer := range []time.Duration{0, 1, 20, 50} {
		for _, hoursUntilAcceptance := range []time.Duration{0, 26, 50} {
			t.Run(fmt.Sprintf("%d/%d", hoursBeforeOffer, hoursUntilAcceptance), func(t *testing.T) {
				s, groupID := newGroupWithAdmins(t, 1, "Owner", "Requester")
				owner, requester := s.members[0], s.members[1]
				link := owner.createContactLink()
				testutil.PanicOnError(owner.RevokeLink(link.ID))
				s.skipTime(10 * time.Hour)
				s.runRounds(10)
				id := testutil.RequireValue(requester.AddContact(link.Code, "", "")).ID
				before := requester.sendText(id, "before")
				s.runUntilIdle()
				s.skipTime(hoursBeforeOffer * time.Hour)
				s.runRounds(10)
				testutil.RequireValue(requester.RequestGroupContact(groupID, owner.GetProfile().Member, ""))
				s.runUntilIdle()
				after := requester.sendText(id, "after")
				s.runUntilIdle()
				s.skipTime(hoursUntilAcceptance * time.Hour)
				s.acceptRequests(owner)
				s.expectStateMatchesHistory(requester, owner, before)
				s.expectStateMatchesHistory(requester, owner, after)
				expectEqual(t, "state of the text after the offer", requester.getState(after), MessageDelivered)
			})
		}
	}
}

func TestDeclinedRequestersTextIsShownOrFailsAfterALaterRequest(t *testing.T) {
	for _, hoursUntilRequest := range []time.Duration{1, 20, 30, 50} {
		for _, hoursUntilAnswer := range []time.Duration{0, 6, 30, 50} {
			t.Run(fmt.Sprintf("%d/%d", hoursUntilRequest, hoursUntilAnswer), func(t *testing.T) {
				s := newSimulation(t)
				owner, requester := s.addMember("Owner"), s.addMember("Requester")
				id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID
				message := requester.sendText(id, "text")
				s.runUntilIdle()
				testutil.PanicOnError(owner.DeclineRequest(s.getOnlyRequest(owner).ID))
				requester.isOffline = true
				s.skipTime(hoursUntilRequest * time.Hour)
				s.runRounds(10)
				testutil.RequireValue(owner.AddContact(requester.createContactLink().Code, "", ""))
				s.runUntilIdle()
				s.skipTime(hoursUntilAnswer * time.Hour)
				requester.isOffline = false
				s.expectStateMatchesHistory(requester, owner, message)
			})
		}
	}
}

func TestDeclinedRequestersTextIsShownOrFailsAfterAnyHandshake(t *testing.T) {
	for _, variant := range []string{"revoked link", "repeated request"} {
		for _, hoursUntilRequest := range []time.Duration{0, 50} {
			t.Run(fmt.Sprintf("%s/%d", variant, hoursUntilRequest), func(t *testing.T) {
				s := newSimulation(t)
				owner, requester := s.addMember("Owner"), s.addMember("Requester")
				id := testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", "")).ID
				message, link := requester.sendText(id, "text"), requester.createContactLink()
				if variant == "revoked link" {
					testutil.PanicOnError(requester.RevokeLink(link.ID))
				}
				s.runUntilIdle()
				testutil.PanicOnError(owner.DeclineRequest(s.getOnlyRequest(owner).ID))
				s.skipTime(hoursUntilRequest * time.Hour)
				s.runRounds(10)
				testutil.RequireValue(owner.AddContact(link.Code, "", ""))
				reply := owner.sendText(id, "reply")
				for _, offline := range []*member{requester, owner} {
					offline.isOffline = true
					s.runUntilIdle()
					offline.isOffline = false
				}
				if variant == "repeated request" {
					testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", ""))
				}
				s.expectStateMatchesHistory(requester, owner, message)
				s.expectStateMatchesHistory(owner, requester, reply)
			})
		}
	}
}
