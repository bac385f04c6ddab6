package client

import (
	"slices"
	"testing"

	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/internal/testutil"
)

func TestLateTextPrecedesAnyNumberOfLaterOnes(t *testing.T) {
	s, alice, bob, contactID := newContactPair(t)
	for _, id := range []string{contactID, s.createGroup(bob, alice)} {
		alice.slotCount, bob.slotCount = catchUpSlotCount, catchUpSlotCount
		// The second pass uses the index that the first has built, after a restart and a deletion.
		for range 2 {
			alice.sendText(id, "late")
			late := alice.outbox.Entries[0].Fragments[0]
			late.RetryRound = s.round + 1000
			deleted := alice.sendText(id, "deleted")
			for range messages.MaxReorderDistance + 10 {
				alice.sendText(id, "overtaking")
			}
			s.runUntil(func() bool {
				return len(bob.listTexts(id)) == len(alice.listTexts(id))-1 && alice.getState(deleted) == MessageDelivered
			})
			testutil.PanicOnError(alice.DeleteMessage(deleted.ID))
			testutil.PanicOnError(bob.DeleteMessage(deleted.ID))
			late.RetryRound = 0
			s.runUntilIdle()
			expectEqual(t, "the histories are equal", slices.Equal(bob.listTexts(id), alice.listTexts(id)), true)
			s.restartMember(bob)
		}
	}
}

func TestLatePostPrecedesItsAuthorsPostBehindOtherAuthors(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Reader")
	admin, author, reader := s.members[0], s.members[1], s.members[2]
	author.sendText(id, "first")
	late := author.outbox.Entries[0].Fragments[0]
	late.RetryRound = s.round + 1000
	author.sendText(id, "second")
	s.runRounds(5)
	backlog := s.sendBacklog(admin, id, messages.MaxReorderDistance+10)
	s.runUntil(func() bool { return len(reader.listTexts(id)) == len(backlog)+1 })
	late.RetryRound = 0
	s.runUntilIdle()
	expectEqual(t, "the history is in order", slices.Equal(reader.listTexts(id), append([]string{"first", "second"}, backlog...)), true)
}
