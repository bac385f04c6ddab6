package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/clock"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/slots"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// maxBacklogDelayRounds is far below the 300 rounds that the copies of these tests need.
const maxBacklogDelayRounds = 20

func TestRecentTextsOvertakeABacklogOfCopies(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		for _, isGroup := range []bool{false, true} {
			s, author, reader, id := newContactPair(t)
			if isGroup {
				id = s.createGroup(author, reader)
			}
			threat := reader.sendText(id, "threat")
			s.runUntilIdle()
			backupRound := s.round
			expected := s.sendBacklog(author, id, 300)
			s.runUntilIdle()
			reader.isOffline = true
			expected = append(expected, author.sendText(id, "lost").Text)
			s.runUntilIdle()

			loseRecords(s, backupRound)
			author.slotCount, reader.isOffline = 1, false
			s.runRounds(2)
			expected = append(expected, author.sendText(id, "new").Text)
			testutil.RequireValue(author.SubmitReport(threat.ID, CategoryThreat))
			s.runRounds(maxBacklogDelayRounds)
			for _, text := range []string{"lost", "new"} {
				if !slices.Contains(reader.listTexts(id), text) {
					t.Errorf("isGroup=%v: the reader lacks %q after %d rounds", isGroup, text, maxBacklogDelayRounds)
				}
			}
			expectEqual(t, "reports that moderation has", len(s.intake), 1)
			s.expectTexts(reader, id, append([]string{"threat"}, expected...)...)
		}
	})
}

// The ratchet cannot decrypt a text that is over 2,000 texts ahead.
func TestAbsentReaderShowsABacklogOfCopiesInOrder(t *testing.T) {
	for _, test := range []struct {
		isGroup   bool
		textCount int
	}{{true, 300}, {false, 2100}} {
		if testing.Short() {
			test.textCount = 100
		}
		s, author, reader, id := newContactPair(t)
		if test.isGroup {
			id = s.createGroup(author, reader)
		}
		backupRound := s.round
		reader.isOffline = true
		expected := s.sendBacklog(author, id, test.textCount)
		s.runUntilIdle()
		s.acceptLossWithIndexGap(backupRound)
		author.slotCount, reader.slotCount, reader.isOffline = 32, 32, false
		s.runRounds(2)
		expected = append(expected, author.sendText(id, "new").Text)
		s.runUntilIdle()
		s.expectTexts(reader, id, expected...)
		if !test.isGroup {
			expectEqual(t, "NextResetRound", reader.conversations.Table.ByID[schema.ParseID(id)].Contact.NextResetRound, 0)
		}
	}
}

func TestRestoredContactIsAnsweredDuringABacklogOfCopies(t *testing.T) {
	s, author, reader, id := newContactPair(t)
	backupRound := s.round
	s.sendBacklog(author, id, authentication.MaxAnswerBacklog+2*maxBacklogDelayRounds)
	s.runUntilIdle()
	backup := reader.takeBackup()
	reader.sendText(id, "after the backup")
	s.runUntilIdle()
	s.acceptLoss(backupRound, 0)
	author.slotCount = 1
	s.runRounds(2)
	reader.isOffline = true
	restored := s.restoreItems(backup)
	s.runRounds(2 * maxBacklogDelayRounds)
	expectEqual(t, "the restored profile has its own text", slices.Contains(restored.listTexts(id), "after the backup"), true)
}

func TestRemindersAreQueuedDuringABacklogOfCopies(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	testutil.RequireValue(requester.AddContact(owner.createContactLink().Code, "", ""))
	request := requester.outbox.Entries[0]
	testutil.PanicOnError(requester.env.DB.Run(func() error {
		for range MaxOutboxSize {
			requester.outbox.RetransmitEnvelope(*schema.NewSentEnvelope(request))
		}
		requester.slots.Writes.SendReminders(request, readers.CrowdedRecordCount+1)
		return nil
	}))
	expectEqual(t, "reminder count", len(requester.outbox.Entries)-MaxOutboxSize-1, slots.ReminderCount)
}

func (s *simulation) checkNewTextIsTimely(author, reader *member, conversationID string) error {
	author.sendText(conversationID, "new")
	if s.runRounds(maxBacklogDelayRounds); !slices.Contains(reader.listTexts(conversationID), "new") {
		return fmt.Errorf("the reader lacks a new text after %d rounds", maxBacklogDelayRounds)
	}
	return nil
}

func TestNewTextOvertakesAnyNumberOfCopies(t *testing.T) {
	s, author, reader, id := newContactPair(t)
	author.sendText(id, "old")
	s.runUntilIdle()
	testutil.PanicOnError(author.env.DB.Run(func() error {
		for _, sent := range author.outbox.ListSentEnvelopes(author.conversations.Table.ByID[schema.ParseID(id)]) {
			for range readpolicy.MaxOvertakenCount {
				author.outbox.RetransmitEnvelope(sent.Value)
			}
		}
		return nil
	}))
	testutil.RequireNoError(t, s.checkNewTextIsTimely(author, reader, id))
}

// The reader lacks more texts of one chain than its ratchet can skip. Its reply would end that chain.
func TestNewTextOvertakesTheCopiesOfALongChain(t *testing.T) {
	s, author, reader, id := newContactPair(t)
	expected, textCount := []string{author.sendText(id, "read").Text}, 2100
	if testing.Short() {
		textCount = 100
	}
	s.runUntilIdle()
	backupRound := s.round
	reader.isOffline = true
	expected = append(expected, s.sendBacklog(author, id, textCount)...)
	s.runUntilIdle()
	s.acceptLossWithIndexGap(backupRound)
	author.slotCount, reader.isOffline = 1, false
	s.runUntil(author.hasRollbackNotice)
	reader.sendText(id, "reply")
	s.runUntil(func() bool { return author.findLastMessage(id).Text == "reply" })
	testutil.RequireNoError(t, s.checkNewTextIsTimely(author, reader, id))
	author.slotCount, reader.slotCount = 32, 32
	s.runUntilIdle()
	received := slices.DeleteFunc(reader.listTexts(id), func(text string) bool { return text == "reply" })
	expectEqual(t, "the reader has every text in order", slices.Equal(received, append(expected, "new")), true)
	expectEqual(t, "NextResetRound", reader.conversations.Table.ByID[schema.ParseID(id)].Contact.NextResetRound, 0)
}

// queueSnapshotCopies has the servers lose the joiner's unread snapshot, and gives the admin 100 copies of its snapshots to write.
func queueSnapshotCopies(t *testing.T) (s *simulation, admin, reader, joiner *member, groupID string) {
	s, groupID = newGroupWithAdmins(t, 1, "Admin", "Reader")
	admin, reader, joiner = s.members[0], s.members[1], s.addMember("Joiner")
	s.requestToJoin(groupID, admin, joiner)
	backupRound := s.round
	joiner.isOffline = true
	s.acceptRequests(admin)
	s.runOnly(admin, reader)
	s.acceptLoss(backupRound, 0)
	admin.slotCount = 1
	testutil.PanicOnError(admin.updateConversation(groupID, func(conversation *schema.Conversation) error {
		for _, sent := range admin.outbox.ListSentEnvelopes(conversation) {
			if sent.Value.Route.Kind == schema.RouteSnapshot && sent.Round < backupRound {
				for range 100 {
					admin.outbox.RetransmitEnvelope(sent.Value)
				}
			}
		}
		return nil
	}))
	s.runUntil(admin.hasRollbackNotice)
	return s, admin, reader, joiner, groupID
}

func TestAdminsPostOvertakesCopiesOfItsSnapshots(t *testing.T) {
	for _, absence := range []time.Duration{0, 2 * clock.MaxAnnouncementDelay} {
		s, admin, reader, joiner, id := queueSnapshotCopies(t)
		testutil.RequireNoError(t, s.checkNewTextIsTimely(admin, reader, id))
		s.skipTime(absence)
		s.runOnly(admin, reader)
		s.runOnly(admin, reader, joiner)
		for _, m := range []*member{reader, joiner} {
			s.expectTexts(m, id, "new")
			s.expectReportable(m, id)
		}
		s.expectRoster(id, "Admin* Joiner Reader", joiner)
	}
}

func TestPostOvertakesAFloodOfItsGroup(t *testing.T) {
	s := newSimulation(t)
	author, reader, flooder := s.addMember("Author"), s.addMember("Reader"), s.addMember("Flooder")
	id := s.createGroup(author, reader, flooder)
	reader.slotCount = 1
	s.sendBacklog(flooder, id, 150)
	testutil.RequireNoError(t, s.checkNewTextIsTimely(author, reader, id))
}

func TestPostOvertakesAFloodThatContinues(t *testing.T) {
	s := newSimulation(t)
	author, reader, flooder := s.addMember("Author"), s.addMember("Reader"), s.addMember("Flooder")
	id := s.createGroup(author, reader, flooder)
	reader.slotCount, flooder.slotCount = 1, s.network.Schedule.SlotLimit
	for range 8 * (maxBacklogDelayRounds + 10) {
		flooder.sendText(id, "flood")
	}
	s.runRounds(10)
	testutil.ExpectFailure(t, "a flood delays a group's posts until an admin removes the flooder", s.checkNewTextIsTimely(author, reader, id))
}
