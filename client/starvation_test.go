package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/internal/client/session"
)

// A frame of these tests is one second on low: one write slot, and a page in every second frame.

// newBusyPhone returns a member on low, who has contactCount contacts and is in groupCount groups of the first.
func newBusyPhone(t tester, contactCount, groupCount int) (s *simulation, phone *member, chatIDs, groupIDs []string) {
	s = newSimulation(t)
	for index := range contactCount {
		s.addMember(fmt.Sprint("Contact ", index))
	}
	phone = s.addMember("Phone")
	for _, contact := range s.members[:contactCount] {
		chatIDs = append(chatIDs, s.connectContacts(phone, contact))
	}
	for range groupCount {
		groupIDs = append(groupIDs, s.createGroup(s.members[0], phone))
	}
	s.useLowDataFrames(phone)
	return s, phone, chatIDs, groupIDs
}

func expectAtLeast(t *testing.T, description string, actual, minimum int) {
	t.Helper()
	if t.Logf("%s is %d", description, actual); actual < minimum {
		t.Errorf("%s is %d, expected at least %d", description, actual, minimum)
	}
}

func TestDirectTextsDoNotStarveACongestedGroup(t *testing.T) {
	const frameCount = 72
	s, phone, chatIDs, groupIDs := newBusyPhone(t, 5, 1)
	phone.isOffline = true
	s.sendBacklog(s.members[0], groupIDs[0], 2*readpolicy.MaxBacklogCount)
	phone.isOffline = false
	for frameIndex := range frameCount {
		for index := range 1 + frameIndex%2 {
			contactIndex := (2*frameIndex + index) % len(chatIDs)
			s.members[contactIndex].sendText(chatIDs[contactIndex], "incoming")
		}
		if frameIndex%5%2 == 1 {
			phone.sendText(chatIDs[0], "outgoing")
		}
		s.runRound()
	}
	// Posts are promised every fourth page, which would be 27 of them.
	expectAtLeast(t, "the number of shown posts",
		len(phone.listTexts(groupIDs[0])), 18)
}

// Two frames can carry this load: one has a page of posts and the own text, and the other's write slot reads the direct text.
func TestPhoneThatSendsKeepsUpWithItsGroup(t *testing.T) {
	const pageCount = 12
	s, phone, chatIDs, groupIDs := newBusyPhone(t, 2, 1)
	for range pageCount {
		s.runRound()
		s.members[0].sendText(groupIDs[0], "post")
		s.members[0].sendText(groupIDs[0], "post")
		s.members[1].sendText(chatIDs[1], "incoming")
		s.runRound()
		phone.sendText(chatIDs[0], "outgoing")
	}
	// The posts of the last two pages may be under way.
	expectAtLeast(t, "the number of shown posts",
		len(phone.listTexts(groupIDs[0])), 2*(pageCount-2))
}

func TestDirectTextsDoNotStarveADownload(t *testing.T) {
	s, phone, chatIDs, _ := newBusyPhone(t, 1, 0)
	s.enableChunkStore()
	photo := s.members[0].sendFile(chatIDs[0], generatePhoto(1), "")
	for range 120 {
		s.members[0].sendText(chatIDs[0], "incoming")
		s.runRound()
	}
	view := phone.getAttachmentView(photo)
	expectAtLeast(t, "TransferredSize", view.TransferredSize, min(view.Size, 15*3072)) // A quarter of the pages.
}

func TestRunAfterAPausedOneProbesNoQuietGroup(t *testing.T) {
	s, alice, bob, _ := newContactPair(t)
	for range 3 {
		s.createGroup(alice, bob)
	}
	s.skipDaysWithExpiry(2)
	bob.SetConversationsPaused(true)
	s.skipTime(time.Hour)
	s.runRounds(10)
	s.restartMember(bob)
	readCount := 0
	s.alterSlot = func(m *member, slot *session.Slot) {
		if m == bob && isRead(slot.Operation) {
			readCount++
		}
	}
	s.runRounds(2)
	s.runUntilIdle()
	expectGroupIssue(t, "the first run after a one-shot command probes every group", readCount, 0)
}

func TestDownloadTakesFewPagesFromABacklog(t *testing.T) {
	countFrames := func(hasPhoto bool) (frameCount, chunkPageCount int) {
		s, phone, chatIDs, groupIDs := newBusyPhone(t, 1, 1)
		s.enableChunkStore()
		posts := s.returnToGroupBacklog(phone, s.members[0], groupIDs[0], 100)
		if hasPhoto {
			s.members[0].sendFile(chatIDs[0], generatePhoto(1), "")
		}
		return s.runUntil(func() bool { return len(phone.listTexts(groupIDs[0])) == len(posts) }), s.chunkStore.readCounts[phone]
	}
	plainCount, _ := countFrames(false)
	frameCount, chunkPageCount := countFrames(true)
	if maxCount := plainCount + plainCount/7; frameCount > maxCount || chunkPageCount == 0 {
		t.Errorf("the backlog took %d frames and the photo %d pages, expected at most %d and at least 1", frameCount, chunkPageCount, maxCount)
	}
}

// Such an absence has hints and no digest.
func TestNewPostOvertakesTheBacklogOfAShortAbsence(t *testing.T) {
	s, phone, _, groupIDs := newBusyPhone(t, 1, 3)
	phone.isOffline = true
	for _, id := range groupIDs {
		s.sendBacklog(s.members[0], id, 25)
	}
	s.reconnectMember(phone)
	phone.slotCount = 1
	s.runRounds(8)
	for _, id := range groupIDs {
		s.expectShownText(phone, id, "old 24")
	}
	s.members[0].sendText(groupIDs[0], "new")
	s.runRounds(3)
	s.expectShownText(phone, groupIDs[0], "new")
}
