package client

import (
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// backloggedGroup has a reader who has just returned to 1,060 posts, of which the last 60 are by a newcomer.
type backloggedGroup struct {
	*simulation
	admin, newcomer, reader *member
	id                      string
	backlog                 []string
}

func newBackloggedGroup(t tester, beforeReturn func(*backloggedGroup)) *backloggedGroup {
	s, admin, newcomer, id := newLargeGroup(t)
	b := &backloggedGroup{simulation: s, admin: admin, newcomer: newcomer, reader: s.addMember("Reader"), id: id}
	s.joinGroup(id, admin, b.reader)
	b.reader.isOffline = true
	b.backlog = append(s.sendBacklog(admin, id, 1000), s.sendBacklog(newcomer, id, 60)...)
	s.skipTime(7 * 24 * time.Hour)
	for _, m := range []*member{admin, newcomer} {
		m.slotCount = catchUpSlotCount
	}
	s.runUntilIdle()
	beforeReturn(b)
	s.runRounds(40) // The backlog leaves the window of live reads.
	s.reconnectMember(b.reader)
	s.runRound()
	return b
}

func (b *backloggedGroup) expectShownAtOnce(author *member, text string) string {
	author.sendText(b.id, text)
	b.expectWithin("a new post", time.Second, func() bool { return slices.Contains(b.reader.listTexts(b.id), text) })
	expectEqual(b.t, "IsCatchingUp", b.reader.GetStatus().IsCatchingUp, true)
	return text
}

func TestNewPostOvertakesItsGroupsBacklog(t *testing.T) {
	t.Parallel()
	b := newBackloggedGroup(t, func(*backloggedGroup) {})
	expected := append(b.backlog, b.reader.sendText(b.id, "own").Text)
	b.runRounds(2)
	expected = append(expected, b.expectShownAtOnce(b.admin, "new"), b.expectShownAtOnce(b.newcomer, strings.Repeat("long", 400)))
	expected = append(expected, b.reader.sendText(b.id, "own answer").Text)
	b.runRound()
	b.restartMember(b.reader)
	b.reconnectMember(b.reader)
	expected = append(expected, b.admin.sendText(b.id, "after the restart").Text)
	b.runUntilIdle()
	expected = append(expected, b.admin.sendText(b.id, "after the catch-up").Text)
	b.runUntilIdle()
	texts := b.reader.listTexts(b.id)
	expectEqual(t, "the history is in the order of writing", slices.Equal(texts, expected), true)
	expectEqual(t, "SenderName of the long post", testutil.RequireValue(b.reader.ListMessages(b.id, Page{Limit: 4}))[0].SenderName, "Author")
}

func TestNewPostDoesNotOvertakeTheRemovalOfItsAuthor(t *testing.T) {
	t.Parallel()
	b := newBackloggedGroup(t, func(b *backloggedGroup) {
		b.newcomer.isOffline = true
		testutil.PanicOnError(b.admin.RemoveGroupMember(b.id, b.newcomer.GetProfile().Member))
		b.runUntilIdle()
		b.skipTime(4 * time.Minute)
	})
	// The removed member's client ignores the change, and writes to the superseded channel.
	b.newcomer.env.Clock.BroadcastRound, b.newcomer.isOffline = b.round, false
	post := b.newcomer.sendText(b.id, "after the removal")
	b.runUntil(func() bool { return b.newcomer.getState(post).IsFinal() })
	expectEqual(t, "state at the removed member", b.newcomer.getState(post), MessageDelivered)
	b.runUntilIdle()
	expectEqual(t, "the post is shown", slices.Contains(b.reader.listTexts(b.id), post.Text), false)
}
