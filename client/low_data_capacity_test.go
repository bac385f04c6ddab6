package client

import (
	"fmt"
	"testing"
)

// Two frames can read a page of three posts and a direct text, but only if the page goes to the group.
func TestPhoneKeepsUpWithAsManyRecordsAsItsSlotsHold(t *testing.T) {
	s, alice, bob, chatID := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	alice.sendText(groupID, "first")
	s.useLowDataFrames(bob)
	texts, posts := []string{}, []string{"first"}
	for number := range 12 {
		s.runRound()
		alice.slotCount = 4
		for index := range 3 {
			posts = append(posts, alice.sendText(groupID, fmt.Sprint("post ", number, index)).Text)
		}
		texts = append(texts, alice.sendText(chatID, fmt.Sprint("text ", number)).Text)
		s.runRound()
	}
	s.runRounds(3)
	s.expectTexts(bob, chatID, texts...)
	s.expectTexts(bob, groupID, posts...)
}

func TestFrameWithAPageReadsTwoMailboxes(t *testing.T) {
	s, alice, bob, chatID := newContactPair(t)
	groupID := s.createGroup(alice, bob)
	alice.sendText(groupID, "first")
	s.useLowDataFrames(bob)
	s.runRound()
	alice.sendText(groupID, "post")
	alice.sendText(chatID, "text")
	s.runRounds(2)
	s.expectTexts(bob, chatID, "text")
	s.expectTexts(bob, groupID, "first", "post")
}

func TestSinglePostIsNotStarvedByFullPages(t *testing.T) {
	s, alice, bob, chatID := newContactPair(t)
	quietID, busyID := s.createGroup(alice, bob), s.createGroup(alice, bob)
	s.useLowDataFrames(bob)
	alice.slotCount = 4
	alice.sendText(quietID, "single")
	for range 20 {
		alice.sendText(busyID, "busy")
		alice.sendText(busyID, "busy")
		bob.sendText(chatID, "outgoing")
		s.runRound()
	}
	s.expectTexts(bob, quietID, "single")
}
