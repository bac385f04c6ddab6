package client

import (
	"fmt"
	"strings"
	"testing"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func TestPostThatSpansAChangeAndARemovalIsShownOnlyIfDelivered(t *testing.T) {
	spanningStates := map[MessageState]bool{}
	for offset := range 24 {
		s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Absent")
		admin, author, absent := s.members[0], s.members[1], s.members[2]
		s.startLiveReads()
		absent.isOffline, author.slotCount = true, 1
		post := author.sendText(id, strings.Repeat("x", 8000))
		entry := author.outbox.ListEntries(author.conversations.Table.ByID[schema.ParseID(id)], schema.RoutePost)[0]
		s.runUntil(entry.IsAttempted)
		testutil.PanicOnError(admin.SetAnnouncementOnly(id, false))
		s.runUntil(admin.status.isFlushed)
		s.runUntil(func() bool { return author.getGroup(id).State.Key == admin.getGroup(id).State.Key })
		s.front.chooseFault = func(*member) liveFault { return liveFaultDisconnected } // The author's writes then postpone its reads.
		s.runRounds(offset)
		testutil.PanicOnError(admin.RemoveGroupMember(id, author.GetProfile().Member))
		s.runUntilIdle()
		s.runOnly(s.members...)
		state, keys := author.getState(post), map[channel.Key]bool{}
		for _, reader := range []*member{admin, absent} {
			expectEqual(t, fmt.Sprintf("offset %d: %s shows a post in state %s", offset, reader.env.Profile.Name, state),
				len(reader.listTexts(id)) == 1, state == MessageDelivered)
		}
		for _, fragment := range entry.Fragments {
			keys[fragment.Mailbox.Key] = true
		}
		spanningStates[state] = spanningStates[state] || entry.IsStored() && len(keys) > 1
	}
	expectEqual(t, "a failed post was stored on two channels", spanningStates[MessageFailed], true)
	expectEqual(t, "a delivered post was stored on two channels", spanningStates[MessageDelivered], true)
}

// The post is acknowledged before its index, so SettlePosts completes the departure within MaintainGroups.
func TestIndexCompletesThePostAndTheDepartureOfALastMember(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin")
	admin := s.members[0]
	conversation, post := admin.conversations.Table.ByID[schema.ParseID(id)], admin.sendText(id, "last")
	testutil.PanicOnError(admin.LeaveGroup(id))
	for _, fragment := range admin.outbox.ListEntries(conversation, schema.RoutePost)[0].Fragments {
		fragment.IsStored, fragment.StoredRound = true, s.round
	}
	expectEqual(t, "state before the index", conversation.State, ConversationActive)
	testutil.PanicOnError(admin.env.DB.Run(func() error { admin.groupchanges.Checks.MaintainGroups(); return nil }))
	expectEqual(t, "the keys are erased", conversation.Group.State == nil, true)
	expectEqual(t, "state of the post", admin.getState(post), MessageDelivered)
}
