package client

import (
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// loseChange runs change while absent is offline, and then deletes the mailboxes of its version.
func (s *simulation) loseChange(groupID string, absent *member, change func() error) {
	absent.isOffline = true
	testutil.PanicOnError(change())
	s.runUntilIdle()
	for _, r := range absent.readers.Table.Broadcast.List {
		delete(s.mailboxes, r.BuildMailbox(channel.FindPeriod(s.network, s.round, true)).DeriveAddress())
	}
	s.skipTime(24 * time.Hour)
	absent.isOffline = false
}

func TestSplitMemberIsResynchronized(t *testing.T) {
	for name, act := range map[string]func(s *simulation, admin, absent *member, id string){
		"by a post":  func(_ *simulation, _, absent *member, id string) { absent.sendText(id, "lost") },
		"by silence": func(s *simulation, _, _ *member, _ string) { s.skipTime(groupchanges.QuietCheckInterval) },
		"by a link": func(s *simulation, admin, absent *member, id string) {
			s.runRound()
			testutil.RequireValue(absent.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Absent", "Removed")
			admin, absent, removed := s.members[0], s.members[1], s.members[2]
			s.loseChange(id, absent, func() error { return admin.RemoveGroupMember(id, removed.GetProfile().Member) })
			admin.sendText(id, "missed")
			act(s, admin, absent, id)
			s.runRounds(2)
			s.runUntilIdle()
			lines := slices.DeleteFunc(absent.describeHistory(id), func(line string) bool { return line == "Absent: lost" })
			expectEqual(t, "history", strings.Join(lines[1:], ", "), "removed Removed, Admin: missed, resynchronized")
			expectEqual(t, "notice", absent.hasNoticeKind(NoticeResynchronized), true)
			absent.sendText(id, "back")
			s.runUntilIdle()
			expected := slices.Concat([]string{"missed"}, map[string][]string{"by a post": {"lost"}}[name], []string{"back"})
			if admin.listTexts(id)[0] == "lost" { // It is concurrent with the admin's post.
				expected[0], expected[1] = expected[1], expected[0]
			}
			s.expectTexts(admin, id, expected...)
			expectEqual(t, "request count", admin.countRequests(), 0)
		})
	}
}

func TestSplitMemberLearnsOfItsRemoval(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Absent")
	admin, absent := s.members[0], s.members[1]
	s.loseChange(id, absent, func() error { return admin.RemoveGroupMember(id, absent.GetProfile().Member) })
	absent.sendText(id, "lost")
	s.runUntilIdle()
	expectEqual(t, "state", absent.findConversation(id).State, ConversationRemoved)
}

func TestDivergedAdminIsToldAndCanRejoin(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Admin", "Absent")
	admin, absent := s.members[0], s.members[1]
	s.loseChange(id, absent, func() error { return admin.SetAnnouncementOnly(id, true) })
	// A version check that precedes the second change would resynchronize the member instead.
	s.alterSlot = func(m *member, slot *session.Slot) {
		if m == absent && slot.Operation.Bucket == onion.BucketBroadcast {
			*slot = session.Slot{}
		}
	}
	testutil.PanicOnError(absent.SetAnnouncementOnly(id, false))
	s.runUntil(func() bool { return absent.describeOutcome(id, ChangeSetAnnouncementOnly) == "applied" })
	s.alterSlot = nil
	s.runUntilIdle()
	absent.sendText(id, "lost")
	s.runUntilIdle()
	expectEqual(t, "notice", absent.hasNoticeKind(NoticeGroupDiverged), true)
	s.joinGroup(id, admin, absent)
	absent.sendText(id, "back")
	s.runUntilIdle()
	s.expectTexts(admin, id, "lost", "back")
}

func TestCheckOfACurrentMemberIsNotAnswered(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Member")
	admin, m := s.members[0], s.members[1]
	admin.isOffline = true
	s.skipTime(time.Hour)
	m.sendText(id, "post")
	s.runUntilIdle()
	expectEqual(t, "a check awaits its answer", m.getGroup(id).Joining != nil, true)
	// The admin reads the check only after it has superseded the key.
	m.isOffline, admin.isOffline = true, false
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
	s.runUntilIdle()
	m.isOffline = false
	s.runUntilIdle()
	s.expectHistory(m, id, "Member: post", "Admin restricted")
}

func TestAdminProposesALostChangeAgain(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Member")
	admin := s.members[0]
	s.skipTime(24 * time.Hour)
	s.runUntilIdle()
	testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
	s.runUntil(func() bool { return len(admin.outbox.Entries) == 0 })
	clear(s.mailboxes)
	s.runUntilIdle()
	expectEqual(t, "outcome", admin.describeOutcome(id, ChangeSetAnnouncementOnly), "applied")
}
