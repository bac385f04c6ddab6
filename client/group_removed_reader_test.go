package client

import (
	"strings"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// formatMissedReaders returns the subjects of the HistoryPostsMissed events.
func (m *member) formatMissedReaders(groupID string) string {
	var names []string
	for _, event := range testutil.RequireValue(m.ListHistoryEvents(groupID, Page{})) {
		if event.Kind == HistoryPostsMissed {
			names = append(names, event.Subject.Name)
		}
	}
	return strings.Join(names, " ")
}

func TestAuthorAndRemovedReaderAreToldOfALostPost(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		for _, variant := range []string{"lost removal", "lost removal that the author has not read", "removal after the loss", "no loss"} {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Poster", "Removed", "Reader")
			admin, poster, removed, reader, backupRound := s.members[0], s.members[1], s.members[2], s.members[3], s.round
			texts := s.sendBacklog(poster, id, 2)
			if s.runOnly(poster, admin); variant == "removal after the loss" {
				loseRecords(s, backupRound)
			}
			testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
			if s.runOnly(admin); variant == "lost removal" {
				s.runOnly(poster)
			}
			if strings.HasPrefix(variant, "lost removal") {
				loseRecords(s, backupRound)
			}
			s.runOnly(admin)
			s.runOnly(poster, admin)
			texts = append(texts, poster.sendText(id, "after the removal").Text)
			s.runOnly(poster, admin)
			s.runOnly(s.members...)

			expectedReaders, expectedGaps := "Removed", string(GapRestored)
			if variant == "no loss" {
				expectedReaders, expectedGaps = "", ""
				s.expectTexts(removed, id, texts[:2]...)
			} else {
				s.expectTexts(removed, id)
			}
			expectEqual(t, variant+": readers named to the author", poster.formatMissedReaders(id), expectedReaders)
			expectEqual(t, variant+": readers named to the admin", admin.formatMissedReaders(id), "")
			if variant != "removal after the loss" || removed.hasRollbackNotice() { // To an absent member, a restore looks like an outage.
				expectEqual(t, variant+": gaps", removed.formatGaps(id), expectedGaps)
			}
			s.expectTexts(reader, id, texts...)
		}
	})
}

func TestAuthorIsNotToldOfReadersOutsideALostPostsRoster(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, loseRecords func(*simulation, uint64)) {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Earlier")
		admin, later := s.members[0], s.addMember("Later")
		testutil.PanicOnError(admin.RemoveGroupMember(id, s.members[1].GetProfile().Member))
		s.runUntilIdle()
		backupRound := s.round
		admin.sendText(id, "lost")
		s.runUntilIdle()
		s.joinGroup(id, admin, later)
		testutil.PanicOnError(admin.RemoveGroupMember(id, later.GetProfile().Member))
		s.runUntilIdle()
		loseRecords(s, backupRound)
		s.runOnly(admin)
		expectEqual(t, "rollback notice", admin.hasRollbackNotice(), true)
		expectEqual(t, "readers named to the author", admin.formatMissedReaders(id), "")
	})
}
