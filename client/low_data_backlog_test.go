package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/onion"
)

// returnToGroupBacklog gives phone a backlog of postCount posts from author, of which it has read the newest page.
// The next round has a read slot.
func (s *simulation) returnToGroupBacklog(phone, author *member, groupID string, postCount int) (posts []string) {
	s.runUntilIdle()
	phone.isOffline, phone.hasLowDataFrames = true, true
	posts = s.sendBacklog(author, groupID, postCount)
	s.returnOnLowData(phone, time.Minute, 1)
	s.runUntil(func() bool { return len(phone.listTexts(groupID)) > 0 && s.round%2 == 1 })
	return posts
}

func (s *simulation) expectShownText(m *member, conversationID, text string) {
	s.t.Helper()
	if !slices.Contains(m.listTexts(conversationID), text) {
		s.t.Fatalf("%q is not shown after round %d", text, s.round)
	}
}

// Two frames can read three mailboxes, but only if the page is not spent on records that have already arrived.
func TestNewRecordsDoNotQueueBehindABacklog(t *testing.T) {
	s, alice, bob, aliceChatID := newContactPair(t)
	carol := s.addMember("Carol")
	carolChatID, groupID := s.connectContacts(bob, carol), s.createGroup(alice, bob)
	s.returnToGroupBacklog(bob, alice, groupID, 60)
	s.runRound()
	sendTexts := func(number int) {
		alice.sendText(groupID, fmt.Sprint("new ", number))
		alice.sendText(aliceChatID, fmt.Sprint("new ", number))
		carol.sendText(carolChatID, fmt.Sprint("new ", number))
	}
	for number := range 7 {
		sendTexts(number)
		if s.runRounds(2); number > 0 {
			for _, id := range []string{groupID, aliceChatID, carolChatID} {
				s.expectShownText(bob, id, fmt.Sprint("new ", number-1))
			}
		}
	}
}

func TestNewPostTakesNoPageFromTheBacklog(t *testing.T) {
	const pageCount = 8
	s, alice, bob, _ := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	s.returnToGroupBacklog(bob, alice, groupID, 60)
	initialCount := len(bob.listTexts(groupID))
	s.runRound()
	for number := range pageCount {
		alice.sendText(groupID, fmt.Sprint("new ", number))
		if s.runRounds(2); number > 0 {
			s.expectShownText(bob, groupID, fmt.Sprint("new ", number-1))
		}
	}
	// Each page has three posts of the backlog, and the write slot after it has the new one.
	if count := len(bob.listTexts(groupID)) - initialCount; count < 4*pageCount {
		t.Errorf("%d pages and their write slots read %d posts, expected at least %d", pageCount, count, 4*pageCount)
	}
}

// The member's own texts need every write slot, and the group more than every page.
func TestDirectTextOvertakesFullPagesAndOwnTexts(t *testing.T) {
	for directNumber := 3; directNumber <= 4; directNumber++ {
		s, alice, bob, chatID := newContactPair(t)
		groupID := s.createGroup(alice, bob)
		s.useLowDataFrames(bob)
		alice.slotCount = 4
		for number := range directNumber + 7 { // The frame that writes it, and 6 more.
			if number == directNumber {
				alice.sendText(chatID, "direct")
			}
			alice.sendText(groupID, "busy")
			alice.sendText(groupID, "busy")
			bob.sendText(chatID, "outgoing")
			s.runRound()
		}
		s.expectShownText(bob, chatID, "direct")
	}
}

// At 2 texts in each frame, the contact needs every slot, and never has a backlog of its own.
func TestFloodingContactStarvesNoPostAndNoBacklog(t *testing.T) {
	for _, frameTextCount := range []int{2, 3} {
		t.Run(fmt.Sprint(frameTextCount), func(t *testing.T) { checkContactFlood(t, frameTextCount) })
	}
}

func checkContactFlood(t *testing.T, frameTextCount int) {
	s, alice, bob, chatID := newContactPair(t)
	behindID, quietID := s.createGroup(alice, bob), s.createGroup(alice, bob)
	s.returnToGroupBacklog(bob, alice, behindID, 30)
	alice.slotCount = 4
	runFlood := func(roundCount int) {
		for range roundCount {
			for range frameTextCount {
				alice.sendText(chatID, "flood")
			}
			s.runRound()
		}
	}
	runFlood(4)
	initialCount := len(bob.listTexts(behindID))
	alice.sendText(quietID, "single")
	runFlood(2 + 2*8) // The frames that write it, and 8 pages.
	s.expectTexts(bob, quietID, "single")
	if count := len(bob.listTexts(behindID)); count <= initialCount {
		t.Errorf("the backlog has %d shown posts after 9 pages, expected more than %d", count, initialCount)
	}
}

func TestFirstWaveReadsMorePagesOfAGroupThanOfAContact(t *testing.T) {
	s, alice, bob, chatID := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	s.runUntilIdle()
	bob.isOffline = true
	texts, posts := s.sendBacklog(alice, chatID, 9), s.sendBacklog(alice, groupID, 15)
	s.returnOnLowData(bob, time.Hour, 8)
	s.runRound()
	s.expectTexts(bob, chatID, texts...)
	s.expectTexts(bob, groupID, posts...)
	expectEqual(t, "read count", bob.operationCount[onion.OperationRead], 8)
}
