package client

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// deleteRetainedChanges leaves nobody able to renew the group's changes, as if an earlier release had applied them.
func (s *simulation) deleteRetainedChanges(groupID string) {
	for _, m := range s.members {
		testutil.PanicOnError(m.updateConversation(groupID, func(conversation *schema.Conversation) error {
			for _, sent := range m.outbox.ListSentEnvelopes(conversation) {
				if sent.Value.Route.Kind == schema.RouteFork {
					m.env.DB.Delete(sent.Value.BuildKey())
				}
			}
			return nil
		}))
	}
}

func TestMemberWhoMissedAnExpiredChangeReadsTheRetainedPosts(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader", "Removed")
	admin, reader, removed := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runOnly(admin)
	expected := []string{"day 11", "day 22", "day 33"}
	for _, text := range expected {
		s.skipDaysWithExpiry(11)
		admin.sendText(id, text)
		s.runOnly(admin)
	}
	post := removed.sendText(id, "after the removal")
	s.runOnly(removed)
	s.runOnly(admin, reader)
	s.expectTexts(reader, id, expected...)
	expectEqual(t, "state", removed.getState(post), MessageFailed)
}

// The removed member's client ignores its absence, and so posts. Nobody else is online with the reader.
func TestReturningMemberAppliesExpiredChangesAlone(t *testing.T) {
	for _, variant := range []string{"foreground", "background", "live", "restored", "interrupted"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Reader", "Removed", "Author")
			admin, reader, removed, author := s.members[0], s.members[1], s.members[2], s.members[3]
			backup := reader.takeBackup()
			testutil.PanicOnError(admin.SetAnnouncementOnly(id, false))
			s.runOnly(admin, author)
			testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
			s.runOnly(admin, author)
			for day := 13; day <= 65; day += 13 {
				s.skipDaysWithExpiry(13)
				author.sendText(id, fmt.Sprint("day ", day))
				testutil.PanicOnError(admin.SetAnnouncementOnly(id, false))
				s.runOnly(admin, author)
			}
			removed.env.Clock.IndexRound, removed.env.Clock.BroadcastRound = s.round, s.round
			post := removed.sendText(id, "after the removal")
			s.runOnly(removed)
			expectEqual(t, "state", removed.getState(post), MessageDelivered)
			switch variant {
			case "background":
				reader.env.Connection.IsBackground, reader.slotCount = true, 256
			case "live":
				s.enableLiveReads()
			case "restored":
				reader = s.restoreItems(backup)
			}
			if variant != "interrupted" { // The indexes would show the skipped days as interruptions.
				reader.env.Clock.IndexRound = s.round
			}
			removed.isOffline, reader.isOffline, reader.env.Connection.Status.SyncRound = true, false, s.round
			s.runUntil(func() bool { return len(reader.listTexts(id)) >= 3 })
			reader.env.Connection.IsBackground = false
			reader.env.Events.InvalidateStatus()
			s.runOnly(reader)
			s.expectTexts(reader, id, "day 39", "day 52", "day 65")
			expectEqual(t, "roster", reader.describeRoster(id), "Admin* Author Reader")
			expectEqual(t, "notice of a fork", reader.hasNoticeKind(NoticeGroupDiverged), false)
		})
	}
}

func TestReturningMemberAppliesAnyNumberOfExpiredChanges(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader", "Removed")
	admin, reader, removed := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runOnly(admin)
	for range 70 {
		testutil.PanicOnError(admin.SetAnnouncementOnly(id, false))
		s.runUntilIdle()
	}
	s.skipDaysWithExpiry(17)
	admin.sendText(id, "day 17")
	s.runUntilIdle()
	s.skipTime(17 * 24 * time.Hour)
	s.runUntil(admin.outbox.HasRetransmission)
	expectEqual(t, "queued renewals", len(admin.outbox.ListEntries(admin.conversations.Table.ByID[schema.ParseID(id)], schema.RouteFork)), 32)
	s.restartMember(admin)
	s.skipDaysWithExpiry(0)
	removed.env.Clock.IndexRound, removed.env.Clock.BroadcastRound = s.round, s.round
	removed.sendText(id, "after the removal")
	s.runOnly(removed)
	reader.env.Clock.IndexRound, reader.slotCount = s.round, 256 // The indexes would show the skipped days as interruptions.
	s.runOnly(reader)
	s.expectTexts(reader, id, "day 17")
	expectEqual(t, "roster", reader.describeRoster(id), "Admin* Reader")
}

func TestRestoredAdminWritesItsQueuedRenewals(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
	admin, reader := s.members[0], s.members[1]
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, false))
	s.runOnly(admin)
	s.skipTime(20 * 24 * time.Hour)
	s.runUntil(admin.outbox.HasRetransmission)
	restored := s.restoreItems(admin.takeBackup())
	s.runOnly(restored)
	restored.sendText(id, "day 20")
	s.runUntilIdle()
	s.skipDaysWithExpiry(13)
	reader.env.Clock.IndexRound = s.round // The indexes would show the skipped days as interruptions.
	s.runOnly(reader)
	s.expectTexts(reader, id, "day 20")
}

func TestRestoredMemberRepeatsALostRemoval(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Witness", "Reader", "Removed")
	admin, witness, reader, removed, backupRound := s.members[0], s.members[1], s.members[2], s.members[3], s.round
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runOnly(admin, witness)
	admin.isOffline = true
	s.restoreServers(backupRound)
	s.runUntil(witness.outbox.HasRetransmission)
	s.runOnly(s.restoreItems(witness.takeBackup()))
	s.runOnly(reader)
	expectEqual(t, "roster", reader.describeRoster(id), "Admin* Reader Witness")
}
