package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/resender"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/internal/testutil"
)

// expectRenewedText checks that both members have message with one tag, whose round follows firstRound.
func (s *simulation) expectRenewedText(sender, recipient *member, message Message, firstRound uint64) {
	s.t.Helper()
	sent, received := testutil.RequireValue(sender.GetMessage(message.ID)), testutil.RequireValue(recipient.GetMessage(message.ID))
	expectEqual(s.t, "state, round and tag", fmt.Sprintf("%s %d %x", sent.State, sent.Round, sent.Tag),
		fmt.Sprintf("delivered %d %x", received.Round, received.Tag))
	expectEqual(s.t, "the reporting window starts after the delay", received.Round > firstRound, true)
}

// newUnreadableTexts returns an owner who has asked for textCount texts that an offline requester sent through a revoked link.
func newUnreadableTexts(t *testing.T, textCount int) (s *simulation, owner, requester *member, messages []Message) {
	s = newSimulation(t)
	owner, requester = s.addMember("Owner"), s.addMember("Requester")
	link := owner.createContactLink()
	testutil.PanicOnError(owner.RevokeLink(link.ID))
	id := testutil.RequireValue(requester.AddContact(link.Code, "", "")).ID
	for index := range textCount {
		messages = append(messages, requester.sendText(id, fmt.Sprint("text ", index)))
	}
	testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", ""))
	s.runUntilIdle()
	requester.isOffline = true
	s.acceptRequests(owner)
	s.runFor(2 * resends.FirstResendTimeout)
	s.expectTexts(owner, id)
	return s, owner, requester, messages
}

func TestLateResendIsShownWithANewHead(t *testing.T) {
	for _, delay := range []time.Duration{25 * time.Hour, almostMessageLifetime} {
		s, owner, requester, messages := newUnreadableTexts(t, 2*resender.MaxResendIDCount+1)
		s.skipTime(delay)
		returnRound, id := s.round, messages[0].ConversationID
		requester.isOffline = false
		s.runUntilIdle()
		s.expectTexts(owner, id, requester.listTexts(id)...)
		for _, message := range messages {
			s.expectRenewedText(requester, owner, message, returnRound)
		}
		expectEqual(t, "gaps and notices", owner.formatGaps(id)+owner.formatNotices(), "")
	}
}

func TestLateResendNeedsNoOverlappingSessions(t *testing.T) {
	s, owner, requester, messages := newUnreadableTexts(t, 2)
	for _, online := range []*member{requester, owner, requester, owner} {
		s.skipTime(48 * time.Hour)
		owner.isOffline, requester.isOffline = online != owner, online != requester
		s.runUntilIdle()
	}
	s.expectTexts(owner, messages[0].ConversationID, "text 0", "text 1")
}

func TestAnswerThatWaitsInTheOutboxIsRenewed(t *testing.T) {
	s, owner, requester, messages := newUnreadableTexts(t, 1)
	requester.isOffline = false
	s.runUntil(func() bool { return len(requester.outbox.Entries) > 0 })
	s.skipTime(25 * time.Hour)
	returnRound := s.round
	s.restartMember(requester)
	s.restartMember(owner)
	s.runUntilIdle()
	s.expectTexts(owner, messages[0].ConversationID, "text 0")
	s.expectRenewedText(requester, owner, messages[0], returnRound)
}

// In these schedules, a member runs from old files, and a resend takes over a day.
func TestModelWithLateResends(t *testing.T) {
	t.Parallel()
	for mix, seed := range map[string]uint64{"restores": 800057, "contactRestores": 950129} {
		for _, hasLiveReads := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/%d/live=%t", mix, seed, hasLiveReads), func(t *testing.T) {
				t.Parallel()
				modelCase{mix, seed, hasLiveReads}.runInProcess(t)
			})
		}
	}
}
