package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

// To an author who was away, aborted rounds may have held a rival of the restriction, under which members would show the post.
func TestPostAfterARestrictionFailsIfItsAuthorSawTheRoundsAbort(t *testing.T) {
	for wasOnline, expected := range map[bool]MessageState{true: MessageFailed, false: MessageHeld} {
		s := newSimulation(t)
		admin, author := s.addMember("Admin"), s.addMember("Author")
		id := s.createGroup(admin, author)
		author.setSessionState(session.StateOnline)
		s.runFor(schema.MaxGroupLag) // The rounds before the simulation's first count as a loss.
		s.runRounds(2)
		s.skipTime(3 * time.Second)
		if !wasOnline {
			author.env.Clock.FilledRound = s.round
			s.reconnectMember(author)
		}
		s.runRounds(2)
		testutil.PanicOnError(admin.SetAnnouncementOnly(id, true))
		s.alterSlot = func(sender *member, slot *session.Slot) {
			if sender == author && isRead(slot.Operation) {
				*slot = session.Slot{}
			}
		}
		s.runUntil(func() bool { return admin.findConversation(id).IsAnnouncementOnly })
		post := author.sendText(id, "after the restriction")
		conversation := author.conversations.Table.ByID[schema.ParseID(id)]
		s.runUntil(func() bool { return author.outbox.ListEntries(conversation, schema.RoutePost)[0].IsStored() })
		s.alterSlot = nil
		s.runUntilIdle()
		expectEqual(t, "state", author.getState(post), expected)
		s.expectTexts(admin, id)
	}
}
