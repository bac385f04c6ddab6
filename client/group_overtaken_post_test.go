package client

import (
	"encoding/base64"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

// The author's second post precedes an addition, and the retry of its first follows that.
func TestOvertakenPostReachesOnlyTheMembersOfItsPosition(t *testing.T) {
	for _, variant := range []string{"soon", "late", "removal", "lost reply"} {
		t.Run(variant, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Author", "Removed")
			admin, author, removed, joiner := s.members[0], s.members[1], s.members[2], s.addMember("Joiner")
			s.requestToJoin(id, admin, joiner)
			post := author.sendText(id, "first")
			delayed := []*schema.OutboxFragment{author.outbox.Entries[0].Fragments[0]}
			delayed[0].RetryRound = s.round + 1e6
			author.sendText(id, "second")
			if variant == "lost reply" {
				second := author.outbox.Entries[1].Fragments[0]
				s.chooseFault = func(m *member) fault { return map[bool]fault{true: faultRepliesLost}[m == author] }
				s.runUntil(func() bool { return second.AttemptRound != 0 })
				s.chooseFault, second.RetryRound, delayed = nil, s.round+1e6, append(delayed, second)
			}
			s.runRounds(5)
			testutil.RequireValue(admin.AcceptRequest(s.getOnlyRequest(admin).ID, ""))
			s.runUntil(func() bool { return joiner.findConversation(id).State == ConversationActive })
			switch variant {
			case "late":
				s.skipTime(time.Hour)
			case "removal":
				testutil.PanicOnError(removeAuthor(id, admin, removed))
			}
			for _, fragment := range delayed {
				s.runRounds(20)
				fragment.RetryRound = 0
			}
			s.runUntilIdle()
			expectEqual(t, "state", author.getState(post), MessageDelivered)
			for _, m := range []*member{admin, author} {
				s.expectTexts(m, id, "first", "second")
				lines := m.describeHistory(id)
				index := slices.Index(lines, "Author: first")
				expectEqual(t, "the post precedes the addition", index >= 0 && index < slices.Index(lines, "Admin added Joiner"), true)
			}
			messageID := schema.ParseID(post.ID)
			expectEqual(t, "tag", string(admin.messages.FindMessage(messageID).Tag), string(author.messages.FindMessage(messageID).Tag))
			if s.expectTexts(joiner, id); variant == "removal" {
				s.expectTexts(removed, id, "second")
			}
		})
	}
}

func TestInterruptedPostThatAnAdditionOvertakesHasOnePosition(t *testing.T) {
	s := newSimulation(t)
	admin, author, newcomer := s.addMember("Admin"), s.addMember("Author"), s.addMember("Newcomer")
	id := s.createGroup(admin, author)
	author.slotCount = 1
	long := author.sendText(id, base64.StdEncoding.EncodeToString(generateBytes(1, 450)))
	entry := author.outbox.Entries[len(author.outbox.Entries)-1]
	s.runUntil(func() bool { return entry.Fragments[0].IsStored })
	author.isOffline = true
	s.sendDelivered(admin, id, "meanwhile")
	s.joinGroup(id, admin, newcomer)
	s.reconnectMember(author)
	s.runUntilIdle()
	s.expectTexts(admin, id, "meanwhile", long.Text)
	s.expectTexts(author, id, "meanwhile", long.Text)
}

func TestHeldPostThatTheLostProfileInterruptedHasOnePosition(t *testing.T) {
	s := newSimulation(t)
	admin, author := s.addMember("Admin"), s.addMember("Author")
	id := s.createGroup(admin, author)
	author.slotCount = 1
	long := author.sendText(id, base64.StdEncoding.EncodeToString(generateBytes(1, 450)))
	entry, backup := author.outbox.Entries[len(author.outbox.Entries)-1], author.takeBackup()
	s.runUntil(func() bool { return entry.Fragments[0].IsStored })
	author.isOffline = true
	s.sendDelivered(admin, id, "meanwhile")
	s.reconnectMember(author)
	for _, m := range []*member{s.replaceProfile(author, backup), admin} {
		s.expectTexts(m, id, "meanwhile", long.Text)
	}
}
