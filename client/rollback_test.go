package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// rollBackServers discards the records and hints of the rounds after backupRound.
func (s *simulation) rollBackServers(backupRound uint64) {
	s.chunkStore.loseChunks(backupRound)
	for address, records := range s.mailboxes {
		s.mailboxes[address] = slices.DeleteFunc(slices.Clone(records), func(record onion.Record) bool { return record.Round > backupRound })
	}
	for bucket, rounds := range s.hints {
		s.hints[bucket] = slices.DeleteFunc(rounds, func(hints session.RoundHints) bool { return hints.Round > backupRound })
	}
	for _, m := range s.members {
		if m.delayedOutcome != nil { // A connection's frames precede those of the next connection.
			_ = sessionHandler{m.Client}.HandleOutcome(*m.delayedOutcome)
			m.delayedOutcome = nil
		}
	}
}

func (m *member) hasRollbackNotice() bool {
	return slices.ContainsFunc(testutil.RequireValue(m.ListNotices()), func(notice Notice) bool { return notice.Kind == NoticeRollback })
}

func TestRollbackLosesNoMessage(t *testing.T) {
	for _, isGroup := range []bool{false, true} {
		for _, absentIndex := range []int{-1, 0, 1} {
			s, sender, reader, id := newContactPair(t)
			if isGroup {
				id = s.createGroup(sender, reader)
			}
			var expected []string
			sendTexts := func(prefix string, count int) {
				for index := range count {
					expected = append(expected, sender.sendText(id, fmt.Sprint(prefix, index, strings.Repeat(" ", index%3*300))).Text)
				}
				s.runUntilIdle()
			}
			sendTexts("kept", 40)
			backupRound := s.round
			sendTexts("read and erased", 10)
			reader.isOffline = true
			sendTexts("unread and erased", 4)
			expected = append(expected, sender.sendText(id, strings.Repeat("partly erased", 300)).Text)
			s.runRounds(2)
			expectEqual(t, "notice before the rollback", sender.hasRollbackNotice(), false)

			s.rollBackServers(backupRound)
			reader.isOffline = false
			if absentIndex >= 0 {
				s.restartMember(s.members[absentIndex])
				s.members[absentIndex].isOffline = true
			}
			s.runRounds(5)
			sendTexts("new", 16)
			sender.isOffline, reader.isOffline = false, false
			s.runUntilIdle()
			s.expectTexts(reader, id, expected...)
			s.expectTexts(sender, id, expected...)
			expectEqual(t, "both have a notice", sender.hasRollbackNotice() && reader.hasRollbackNotice(), true)
		}
	}
}

func TestRollbackResendsRequestsAndNoDeletedText(t *testing.T) {
	s := newSimulation(t)
	owner, requester := s.addMember("Owner"), s.addMember("Requester")
	s.runRound()
	backupRound := s.round
	owner.isOffline = true
	id := testutil.RequireValue(requester.AddContact(testutil.RequireValue(owner.CreateLink(LinkOptions{})).Code, "", "")).ID
	deleted := requester.sendText(id, "deleted")
	requester.sendText(id, "kept")
	s.runUntilIdle()
	testutil.PanicOnError(requester.DeleteMessage(deleted.ID))
	s.rollBackServers(backupRound)
	s.skipTime(72 * time.Hour)
	owner.isOffline = false
	s.acceptRequests(owner)
	s.expectTexts(owner, id, "kept")
}

func TestRollbackIsDetectedBeforeTheIndexOfAReply(t *testing.T) {
	s, sender, reader, id := newContactPair(t)
	backupRound := s.round
	sender.isIndexRefused, reader.isOffline = true, true
	sender.sendText(id, "erased")
	s.runRounds(3)
	s.rollBackServers(backupRound)
	sender.sendText(id, "new")
	s.runRounds(3)
	sender.isIndexRefused, reader.isOffline = false, false
	s.runUntilIdle()
	s.expectTexts(reader, id, "erased", "new")
}
