package client

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestRepeatedRequestCannotTellABlockFromADeletion(t *testing.T) {
	describeRequester := func(isBlocked bool) string {
		s, alice, bob, id := newContactPair(t)
		link := bob.createContactLink().Code
		if bob.setMemberBlocked(alice, isBlocked); !isBlocked {
			testutil.PanicOnError(bob.DeleteConversation(id))
		}
		s.runRounds(10)
		readCount := alice.receive.Consumer.ReadCount
		testutil.RequireValue(alice.AddContact(link, "", ""))
		s.runUntilIdle()
		return fmt.Sprint(alice.findConversation(id).State, alice.receive.Consumer.ReadCount-readCount)
	}
	expectEqual(t, "state and record count", describeRequester(true), describeRequester(false))
}

func TestRestoreRecoversAGroupThatWasRequestedOverAMonthAgo(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	backup, id := bob.takeBackup(), s.createGroup(alice)
	testutil.RequireValue(bob.JoinGroup(testutil.RequireValue(alice.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
	s.runUntilIdle()
	s.skipDaysWithExpiry(25)
	s.acceptRequests(alice)
	s.skipDaysWithExpiry(10)
	texts := s.exchangeTexts(id, "post ", 1, alice)
	s.expectTexts(s.replaceProfile(bob, backup), id, texts...)
}

func TestRemovedMemberReadsTheLongPostsBeforeItsRemoval(t *testing.T) {
	for delay := range 12 {
		s, alice, bob, _ := newContactPair(t)
		carol := s.addMember("Carol")
		id := s.createGroup(alice, bob, carol)
		bob.isOffline = delay%2 == 0
		post := carol.sendText(id, strings.Repeat("long ", 800))
		s.runRounds(delay)
		isDelivered := carol.getState(post) == MessageDelivered
		testutil.PanicOnError(alice.RemoveGroupMember(id, bob.GetProfile().Member))
		s.runUntilIdle()
		s.runRounds(300)
		bob.isOffline = false
		s.runUntilIdle()
		if isDelivered {
			s.expectTexts(bob, id, post.Text)
		}
	}
}

func TestCancelledLongPostIsNotShown(t *testing.T) {
	for delay := range 24 {
		s, alice, bob, _ := newContactPair(t)
		id := s.createGroup(alice, bob)
		post := alice.sendText(id, strings.Repeat("x", 8000))
		s.runRounds(8)
		s.skipTime(25 * time.Hour)
		alice.slotCount, bob.slotCount = 1, 16
		if s.runRounds(delay); alice.getState(post) != MessageDelivered {
			testutil.RequireValue(alice.CancelMessage(post.ID))
		}
		if s.runUntilIdle(); alice.getState(post) == MessageCancelled {
			s.expectTexts(bob, id)
		}
	}
}
