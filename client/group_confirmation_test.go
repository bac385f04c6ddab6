package client

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// returnWithPost brings m online after 33 days, in which no admin has renewed a change, and queues a post.
func (s *simulation) returnWithPost(groupID string, m *member, others ...*member) Message {
	s.runOnly()
	s.skipDaysWithExpiry(33)
	post := m.sendText(groupID, "after the absence")
	for _, online := range append(others, m) {
		online.isOffline, online.env.Connection.Status.SyncRound = false, s.round
	}
	s.runRounds(100)
	return post
}

func TestReturningMemberSendsNoPostToARemovedMember(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Removed", "Returning")
	admin, removed, returning := s.members[0], s.members[1], s.members[2]
	testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
	s.runOnly(admin)
	post := s.returnWithPost(id, returning, removed)
	s.expectTexts(removed, id)
	expectEqual(t, "state", returning.getState(post), MessageQueued)
	expectEqual(t, "notice", returning.hasNoticeKind(NoticeGroupUnconfirmed), true)
	s.restartMember(returning)
	s.runOnly(s.members...)
	s.expectTexts(admin, id, post.Text)
	s.expectTexts(removed, id)
	expectEqual(t, "notice after the admin's answer", returning.hasNoticeKind(NoticeGroupUnconfirmed), false)
}

func TestReturningMemberPostsOnceItsVersionIsConfirmed(t *testing.T) {
	for _, variant := range []string{"answer", "other admin", "override", "only admin"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, map[bool]int{false: 1, true: 2}[variant == "other admin"], "Admin", "Returning")
			admin, returning := s.members[0], s.members[1]
			if variant == "only admin" {
				admin, returning = returning, admin
			}
			post := s.returnWithPost(id, returning)
			expectEqual(t, "the post waits", returning.getState(post) == MessageQueued, variant != "only admin")
			switch variant {
			case "override":
				testutil.PanicOnError(returning.ConfirmGroupVersion(id))
			case "answer", "other admin":
				admin.isOffline = false
			}
			s.runUntil(func() bool { return returning.getState(post) == MessageDelivered })
			expectEqual(t, "notice", returning.hasNoticeKind(NoticeGroupUnconfirmed), false)
			s.runOnly(s.members...)
			s.expectTexts(admin, id, post.Text)
		})
	}
}
