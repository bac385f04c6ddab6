package client

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// newGroupWithRequester returns two admins, and a member who has queued a request to the first.
func newGroupWithRequester(t *testing.T) (s *simulation, id string, admin, other, requester *member) {
	s, id = newGroupWithAdmins(t, 2, "Admin", "Other")
	admin, other, requester = s.members[0], s.members[1], s.addMember("Requester")
	testutil.RequireValue(requester.JoinGroup(testutil.RequireValue(admin.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
	return s, id, admin, other, requester
}

func (s *simulation) expectRequestState(requester *member, groupID string, expected ConversationState) {
	s.t.Helper()
	expectEqual(s.t, "the requester's state", requester.findConversation(groupID).State, expected)
	expectEqual(s.t, "whether it has a notice", slices.ContainsFunc(testutil.RequireValue(requester.ListNotices()), func(notice Notice) bool {
		return notice.Kind == NoticeRequestReturned
	}), expected == ConversationReturned)
}

// The other admin does not know the welcome's channel, and the first has erased the group's keys.
func TestRequesterWhoseAdminLeftAfterAnExpiredWelcomeNeedsOnlyALink(t *testing.T) {
	t.Parallel()
	s, id, admin, other, requester := newGroupWithRequester(t)
	s.runUntilIdle()
	requester.isOffline = true
	s.acceptRequests(admin)
	testutil.PanicOnError(admin.LeaveGroup(id))
	s.skipPastRetention(admin, other)
	s.expectRequestState(requester, id, ConversationReturned)
	testutil.RequireValue(requester.JoinGroup(testutil.RequireValue(other.CreateLink(LinkOptions{GroupID: id})).Code, "", ""))
	s.expectRequestState(requester, id, ConversationPending)
	s.runUntilIdle()
	s.expectRequestState(requester, id, ConversationActive)
}

func TestRequesterWhoseRefusalExpiredIsReturned(t *testing.T) {
	t.Parallel()
	s, id, admin, other, requester := newGroupWithRequester(t)
	s.runUntilIdle()
	testutil.PanicOnError(admin.LeaveGroup(id))
	s.skipPastRetention(admin, other)
	s.expectRequestState(requester, id, ConversationReturned)
}

func TestRequestThatExpiredUnreadIsListedOrReturned(t *testing.T) {
	t.Parallel()
	s, id, _, _, requester := newGroupWithRequester(t)
	s.skipPastRetention(requester)
	s.expectRequestState(requester, id, ConversationReturned)
}

func TestAdminCanAcceptAnOverdueRequest(t *testing.T) {
	t.Parallel()
	s, id, admin, _, requester := newGroupWithRequester(t)
	s.runUntilIdle()
	s.skipDaysWithExpiry(29)
	s.runUntilIdle()
	s.expectRequestState(requester, id, ConversationPending)
	s.skipDaysWithExpiry(2)
	s.runUntilIdle()
	s.expectRequestState(requester, id, ConversationReturned)
	s.acceptRequests(admin)
	s.expectRequestState(requester, id, ConversationActive)
}

func TestRequestIsOverdueOnlyThirtyDaysAfterItIsStored(t *testing.T) {
	t.Parallel()
	s, id, _, _, requester := newGroupWithRequester(t)
	requester.isOffline = true
	s.skipPastRetention()
	s.expectRequestState(requester, id, ConversationPending)
}

func TestDepartureThatNoMemberReadsInTimeTakesEffect(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"plain", "deleted chat", "72 days", "absent leaver", "admin returns first", "data saver"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Leaver")
			admin, leaver := s.members[0], s.members[1]
			admin.isOffline = true
			if testutil.PanicOnError(leaver.LeaveGroup(id)); variant == "deleted chat" {
				testutil.PanicOnError(leaver.DeleteConversation(id))
			}
			s.runOnly(leaver)
			switch variant {
			case "72 days":
				s.runPastRetention(leaver)
				s.runPastRetention(leaver)
			case "absent leaver":
				s.runPastRetention()
				s.runOnly(leaver)
			case "admin returns first":
				s.runPastRetention()
				s.runOnly(admin)
			case "data saver":
				leaver.env.Connection.IsBackground = true
				leaver.env.Events.InvalidateStatus()
				for range 6 {
					s.skipTime(6 * 24 * time.Hour)
					s.deleteExpiredMailboxes()
					s.runFor(20 * time.Minute)
				}
				leaver.isOffline = true
				s.runOnly(admin)
				expectEqual(t, "the member count", admin.findConversation(id).MemberCount, 1)
				return
			default:
				s.runPastRetention(leaver)
			}
			s.runOnly(admin, leaver)
			expectEqual(t, "the roster's size", len(admin.conversations.Table.ByID[schema.ParseID(id)].Group.State.Roster), 1)
		})
	}
}

// The admin renews the removal, and a member without that role renews the departure itself.
func TestFormerMemberWritesNothingAfterAMemberHasReadItsDeparture(t *testing.T) {
	t.Parallel()
	for name, readerIndex := range map[string]int{"admin": 0, "member": 1} {
		t.Run(name, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Member", "Leaver")
			reader, leaver := s.members[readerIndex], s.members[2]
			testutil.PanicOnError(leaver.LeaveGroup(id))
			s.runOnly(reader, leaver)
			conversation := leaver.conversations.Table.ByID[schema.ParseID(id)]
			s.alterSlot = func(m *member, slot *session.Slot) {
				if m == leaver && slot.Operation.Kind == onion.OperationWrite && leaver.outbox.HasEntry(conversation, schema.RouteFork) {
					t.Errorf("the former member renews its departure in round %d", s.round)
				}
			}
			s.runPastRetention(reader, leaver)
			expectEqual(t, "the retained envelopes", len(leaver.outbox.ListSentEnvelopes(conversation)), 0)
			expectEqual(t, "the groups' readers", len(leaver.readers.Table.Broadcast.List), 0)
			expectEqual(t, "the notices", len(testutil.RequireValue(leaver.ListNotices())), 0)
		})
	}
}
