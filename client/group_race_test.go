package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// newGroupWithAdmins returns a group of the named members, of whom the first adminCount are admins.
func newGroupWithAdmins(t tester, adminCount int, names ...string) (s *simulation, groupID string) {
	s = newSimulation(t)
	for _, name := range names {
		s.addMember(name)
	}
	groupID = s.createGroup(s.members[0], s.members[1:]...)
	for _, m := range s.members[1:adminCount] {
		testutil.PanicOnError(s.members[0].SetGroupAdmin(groupID, m.GetProfile().Member, true))
	}
	s.runUntilIdle()
	return s, groupID
}

// runWithOffset calls first, and second offset rounds later, or earlier if offset is negative. It then runs until idle.
func (s *simulation) runWithOffset(offset int, first, second func()) {
	if offset < 0 {
		first, second, offset = second, first, -offset
	}
	first()
	s.runRounds(offset)
	second()
	s.runUntilIdle()
}

// describeOutcome returns the state and the cause of m's only change of kind.
func (m *member) describeOutcome(groupID string, kind GroupChangeKind) string {
	changes := testutil.RequireValue(m.ListGroupChanges(groupID))
	change := changes[slices.IndexFunc(changes, func(change GroupChange) bool { return change.Kind == kind })]
	return strings.TrimSpace(fmt.Sprint(change.State, " ", change.Cause))
}

func (m *member) hasNoticeKind(kind NoticeKind) bool {
	return slices.ContainsFunc(testutil.RequireValue(m.ListNotices()), func(notice Notice) bool { return notice.Kind == kind })
}

func TestAbsentMemberGetsThePostsOfAnAuthorWhoLeft(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Absent")
	admin, author, absent := s.members[0], s.members[1], s.members[2]
	absent.isOffline, author.slotCount = true, 16
	testutil.PanicOnError(admin.SetGroupAdmin(id, absent.GetProfile().Member, true))
	var texts []string
	for i := range 6 {
		texts = append(texts, author.sendText(id, fmt.Sprint(i, strings.Repeat(" long", 1500))).Text)
	}
	testutil.PanicOnError(author.LeaveGroup(id))
	s.runUntilIdle()
	absent.isOffline = false
	s.runUntil(func() bool { return absent.findConversation(id).MemberCount == 2 })
	s.restartMember(absent)
	s.runUntilIdle()
	s.expectTexts(absent, id, texts...)
	expectEqual(t, "roster", absent.describeRoster(id), "Absent* Admin*")
}

func TestPostIsDeliveredExactlyIfTheGroupShowsIt(t *testing.T) {
	changes := map[string]func(admin, author *member, id string) error{
		"announcement-only": func(admin, _ *member, id string) error { return admin.SetAnnouncementOnly(id, true) },
		"removal": func(admin, author *member, id string) error {
			return admin.RemoveGroupMember(id, author.GetProfile().Member)
		},
	}
	for name, change := range changes {
		stateCounts := map[MessageState]int{}
		for _, size := range []int{1, 1500} {
			for offset := -3; offset <= 2; offset++ {
				s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Absent")
				admin, author, absent := s.members[0], s.members[1], s.members[2]
				absent.isOffline = true
				var post Message
				s.runWithOffset(offset, func() {
					testutil.PanicOnError(change(admin, author, id))
				}, func() { post, _ = author.Send(id, strings.Repeat("x", size)) })
				absent.isOffline = false
				s.runUntilIdle()
				if post.ID == "" {
					continue
				}
				state := author.getState(post)
				stateCounts[state]++
				for _, reader := range []*member{admin, absent} {
					if isShown := len(reader.listTexts(id)) == 1; isShown != (state == MessageDelivered) {
						t.Errorf("%s, size %d, offset %d: the post is %s, and shown to %s: %t", name, size, offset, state, reader.env.Profile.Name, isShown)
					}
				}
			}
		}
		if len(stateCounts) != 2 || stateCounts[MessageFailed] == 0 || stateCounts[MessageDelivered] == 0 {
			t.Errorf("%s: the states are %v, expected delivered and failed ones", name, stateCounts)
		}
	}
}

func TestActionsOfADemotedAdminFail(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Founder", "Demoted", "Target")
	founder, demoted, target, requester := s.members[0], s.members[1], s.members[2], s.addMember("Requester")
	testutil.RequireValue(requester.JoinGroup(testutil.RequireValue(demoted.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
	s.runUntilIdle()
	demoted.isOffline = true
	testutil.PanicOnError(founder.SetGroupAdmin(id, demoted.GetProfile().Member, false))
	s.runUntilIdle()
	testutil.PanicOnError(demoted.RemoveGroupMember(id, target.GetProfile().Member))
	testutil.PanicOnError(demoted.RenameGroup(id, "Renamed"))
	testutil.RequireValue(demoted.AcceptRequest(testutil.RequireValue(demoted.ListRequests())[0].ID, ""))
	post := demoted.sendText(id, "not for the target")
	expectEqual(t, "outcome", demoted.describeOutcome(id, ChangeRemove), "pending")
	demoted.isOffline = false
	s.runUntilIdle()

	s.restartMember(demoted)
	for _, kind := range []GroupChangeKind{ChangeRemove, ChangeRename, ChangeAdd} {
		expectEqual(t, "outcome", demoted.describeOutcome(id, kind), "failed not_admin")
	}
	expectEqual(t, "notice", demoted.hasNoticeKind(NoticeChangeFailed), true)
	expectEqual(t, "state of the post", demoted.getState(post), MessageFailed)
	s.expectTexts(target, id)
	expectEqual(t, "group name", demoted.findConversation(id).DisplayName, "Tenants")
	expectEqual(t, "the requester's state", requester.findConversation(id).State, ConversationReturned)
}

func TestChangeThatAnOutdatedRosterSatisfiesTakesEffect(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "First", "Second")
	first, second := s.members[0], s.members[1]
	second.isOffline = true
	testutil.PanicOnError(first.SetAnnouncementOnly(id, true))
	s.runUntilIdle()
	testutil.PanicOnError(second.SetAnnouncementOnly(id, false))
	second.isOffline = false
	s.runUntilIdle()
	expectEqual(t, "outcome", second.describeOutcome(id, ChangeSetAnnouncementOnly), "applied")
	s.expectHistory(first, id, "First restricted", "Second unrestricted")
}

func TestDeparturesAlwaysLeaveAnAdmin(t *testing.T) {
	for offset := -3; offset <= 3; offset++ {
		for adminCount := 1; adminCount <= 2; adminCount++ {
			s, id := newGroupWithAdmins(t, adminCount, "First", "Second", "Third")
			first, second, third := s.members[0], s.members[1], s.members[2]
			// A call is refused if its member already knows that it is the only admin.
			s.runWithOffset(offset, func() { _ = second.LeaveGroup(id) }, func() {
				if adminCount == 1 {
					_ = first.SetGroupAdmin(id, second.GetProfile().Member, true)
				} else {
					_ = first.LeaveGroup(id)
				}
			})
			_ = first.LeaveGroup(id)
			s.runUntilIdle()
			remaining := slices.DeleteFunc([]*member{first, second}, func(m *member) bool {
				return m.findConversation(id).State != ConversationActive
			})
			if len(remaining) != 1 {
				t.Fatalf("offset %d, %d admins: %d of the two remain, and the roster is %q", offset, adminCount,
					len(remaining), third.describeRoster(id))
			}
			expectEqual(t, "roster", third.describeRoster(id), remaining[0].env.Profile.Name+"* Third")
			if offset == 0 && adminCount == 2 {
				expectEqual(t, "outcome", remaining[0].describeOutcome(id, ChangeLeave), "failed only_admin")
			}
		}
	}
}

func TestRepeatedJoinSucceedsWithAnyOneApproval(t *testing.T) {
	for _, isSingleUse := range []bool{true, false} {
		for delay := range 8 {
			s, id := newGroupWithAdmins(t, 1, "Admin")
			admin, joiner := s.members[0], s.addMember("Joiner")
			link := testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id, IsSingleUse: isSingleUse}))
			testutil.RequireValue(joiner.JoinGroup(link.Code, "", ""))
			s.runUntilIdle()
			testutil.RequireValue(admin.AcceptRequest(testutil.RequireValue(admin.ListRequests())[0].ID, ""))
			s.runRounds(delay)
			if _, err := joiner.JoinGroup(link.Code, "", ""); err != nil {
				expectError(t, err, ErrExists)
			}
			s.runUntilIdle()
			admin.sendText(id, "welcome")
			s.runUntilIdle()
			s.expectHistory(joiner, id, "Admin added Joiner", "Admin: welcome")
			expectEqual(t, "request count", admin.countRequests(), 0)
		}
	}
}

func TestLeavingAdminReturnsWaitingRequests(t *testing.T) {
	s, id := newGroupWithAdmins(t, 2, "Founder", "Successor")
	founder, successor, read, unread := s.members[0], s.members[1], s.addMember("Read"), s.addMember("Unread")
	link := testutil.RequireValue(founder.CreateLink(LinkOptions{GroupID: id}))
	for _, requester := range []*member{read, unread} {
		testutil.RequireValue(requester.JoinGroup(link.Code, "", ""))
		s.runUntilIdle()
		founder.isOffline = true
	}
	testutil.PanicOnError(founder.LeaveGroup(id))
	founder.isOffline = false
	s.runUntilIdle()
	s.expectHistory(founder, id, "Founder left")
	expectEqual(t, "returned request count", strings.Count(fmt.Sprint(founder.describeHistory(id)), "request_returned"), 2)
	for _, requester := range []*member{read, unread} {
		expectEqual(t, "state", requester.findConversation(id).State, ConversationReturned)
		expectEqual(t, "notice", requester.hasNoticeKind(NoticeRequestReturned), true)
	}
	s.joinGroup(id, successor, read, unread)
	expectEqual(t, "roster", read.describeRoster(id), "Read Successor* Unread")
}

func TestHistoryRecordsMembership(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Reader")
	admin, reader, guest := s.members[0], s.members[1], s.addMember("Guest")
	s.joinGroup(id, admin, guest)
	testutil.PanicOnError(admin.RemoveGroupMember(id, guest.GetProfile().Member))
	s.runUntilIdle()
	s.expectHistory(guest, id, "Admin added Guest", "Admin removed Guest")
	expectEqual(t, "notice", guest.hasNoticeKind(NoticeRemoved), true)
	testutil.RequireValue(guest.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
	s.runUntilIdle()
	expectEqual(t, "WasRemoved", testutil.RequireValue(admin.ListRequests())[0].WasRemoved, true)
	s.acceptRequests(admin)
	testutil.PanicOnError(admin.RenameGroup(id, "Renamed"))
	s.runUntilIdle()
	testutil.PanicOnError(guest.LeaveGroup(id))
	s.runUntilIdle()
	s.expectHistory(reader, id, "Admin added Guest", "Admin removed Guest", "Admin added Guest", "Admin group_renamed Renamed", "Guest left")
}

func TestPostSurvivesARestrictionThatEndedWhileItsAuthorWasOffline(t *testing.T) {
	for _, usage := range []DataUsage{DataNormal, DataSaver} {
		for changeCount, expectedState := range map[int]MessageState{2: MessageDelivered, 3: MessageFailed} {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Poster")
			admin, poster := s.members[0], s.members[1]
			testutil.PanicOnError(poster.SetDataUsage(usage))
			for index := range changeCount {
				testutil.PanicOnError(admin.SetAnnouncementOnly(id, index%2 == 0))
				s.runOnly(admin)
			}
			s.runRounds(400)
			post := poster.sendText(id, "after the restriction")
			poster.isOffline, poster.env.Connection.Status.SyncRound = false, s.round
			s.runUntil(func() bool { return poster.getState(post).IsFinal() })
			s.runOnly(admin)
			expectEqual(t, "state", poster.getState(post), expectedState)
			expectEqual(t, "the post is shown", len(admin.listTexts(id)) == 1, expectedState == MessageDelivered)
		}
	}
}

// Sync can return after any transaction, so the read that completes the history must also end the membership.
func TestRemovalIsShownOnceEveryRecordIsRead(t *testing.T) {
	for absentRoundCount := range 4 {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Removed")
		admin, removed := s.members[0], s.members[1]
		s.enableLiveReads() // The change then precedes the probe of the posts.
		testutil.PanicOnError(admin.RemoveGroupMember(id, removed.GetProfile().Member))
		s.runOnly(admin)
		s.runRounds(absentRoundCount)
		removed.isOffline = false
		lastRound := s.round
		s.runUntil(func() bool { return removed.readpolicy.Policy.HasReadThrough(lastRound) })
		expectEqual(t, "state", removed.findConversation(id).State, ConversationRemoved)
	}
}
