package client

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// The author gets no index while it writes, and so uses the key from before the addition.
func TestPostThatRacesWithAnAdditionKeepsItsPositionAndTimer(t *testing.T) {
	t.Parallel()
	for name, endsTimerFirst := range map[string]bool{"the timer ends after the post": false, "the timer ends before the addition": true} {
		t.Run(name, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
			admin, author, newcomer := s.members[0], s.members[1], s.addMember("Newcomer")
			testutil.PanicOnError(admin.SetGroupTimer(id, time.Hour))
			s.requestToJoin(id, admin, newcomer)
			syncRound := s.round
			if author.isOffline = true; endsTimerFirst {
				testutil.PanicOnError(admin.SetGroupTimer(id, 0))
			}
			s.acceptRequests(admin)
			question := author.sendText(id, "question")
			author.isOffline, author.env.Connection.Status.SyncRound = false, syncRound
			s.runUntil(func() bool { return slices.Contains(admin.listTexts(id), "question") })
			author.isOffline = true
			expectEqual(t, "the newcomer's post count before the copy", len(newcomer.listTexts(id)), 0)
			testutil.PanicOnError(admin.SetGroupTimer(id, 0))
			s.sendDelivered(admin, id, "answer")
			s.runOnly(s.members...)
			for _, m := range s.members {
				s.expectTexts(m, id, "question", "answer")
				expectEqual(t, "the timer of "+m.env.Profile.Name, m.getMessage(question).TimerSeconds, 3600)
				expectEqual(t, "LacksActions", m.getMessage(question).LacksActions, false)
			}
		})
	}
}

func TestLostPostWithoutAnAcknowledgementKeepsItsPosition(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author, newcomer, backupRound := s.members[0], s.members[1], s.addMember("Newcomer"), s.round
	poll := author.createPoll(id)
	s.chooseFault = func(m *member) fault { return map[*member]fault{author: faultRepliesLost}[m] }
	s.runRound()
	s.chooseFault = nil
	s.runOnly(admin)
	s.restoreServers(backupRound)
	s.runOnly(admin, newcomer)
	admin.castVote(poll, 1)
	s.joinGroup(id, admin, newcomer)
	s.sendDelivered(admin, id, "later")
	s.runOnly(s.members...)
	for _, m := range s.members {
		s.expectTexts(m, id, poll.Text, "later")
		expectEqual(t, "LacksResponses of "+m.env.Profile.Name, m.getMessage(poll).LacksResponses, m == newcomer)
	}
}

func TestFalseOriginHasBounds(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Reader", "Author", "Other")
	reader, author, other, joinRound := s.members[0], s.members[1], s.members[2], s.round
	sendOrigin := func(m *member, post Message, round uint64) {
		testutil.PanicOnError(m.updateConversation(id, func(conversation *schema.Conversation) error {
			postID := schema.ParseID(post.ID)
			m.composer.SendPayload(conversation, &hushpb.Payload{Origins: []*hushpb.PostOrigin{{Id: postID[:], Round: round, TimerSeconds: 30}}})
			return nil
		}))
		s.runUntilIdle()
	}
	s.commitEmptyRounds(2 * schema.MaxGroupLag)
	earlierRound := s.round
	s.sendDelivered(reader, id, "first")
	post := s.sendDelivered(author, id, "second")
	sendOrigin(author, post, earlierRound)
	sendOrigin(author, post, 1<<60)
	sendOrigin(other, post, joinRound)
	s.expectTexts(reader, id, "first", "second")
	sendOrigin(author, post, joinRound)
	expectEqual(t, "the timer", reader.getMessage(post).TimerSeconds, 0)
}

// The attempt's round never commits, and the author is removed between the post and its origin.
func TestAuthorTakesOnlyAnOriginThatItHasStated(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author, backupRound := s.members[0], s.members[1], s.round
	post := author.sendText(id, "post")
	s.chooseFault = func(*member) fault { return faultAborted }
	s.runRound()
	s.chooseFault, author.isOffline = nil, true
	s.restoreServers(backupRound)
	s.sendDelivered(admin, id, "earlier")
	author.isOffline = false
	s.runUntil(func() bool { return author.getState(post) == MessageDelivered })
	author.isOffline = true
	testutil.PanicOnError(admin.RemoveGroupMember(id, author.GetProfile().Member))
	s.runOnly(admin)
	s.runOnly(admin, author)
	s.expectSameHistory(id, admin, author)
}

// Only the first of the author's attempts stores the post, and the outbox prunes its list of those.
func TestLostPostWithManyUnansweredAttemptsKeepsItsPosition(t *testing.T) {
	t.Parallel()
	s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
	admin, author, backupRound := s.members[0], s.members[1], s.round
	author.sendText(id, "question")
	s.chooseFault = func(m *member) fault { return map[*member]fault{author: faultRepliesLost}[m] }
	s.runRound()
	admin.sendText(id, "answer")
	s.runRounds(6)
	s.chooseFault = nil
	s.restoreServers(backupRound)
	s.runOnly(s.members...)
	for _, m := range s.members {
		s.expectTexts(m, id, "question", "answer")
	}
}

// The first attempts store nothing, and precede a pause in which the lost rounds begin. Attempts on both sides of it are pruned.
func TestLostPostIsNotDatedIntoAPauseBetweenItsAttempts(t *testing.T) {
	t.Parallel()
	for name, laterRoundCount := range map[string]int{"one later attempt": 0, "many later attempts": 40} {
		t.Run(name, func(t *testing.T) {
			s, id := newGroupWithAdmins(t, 1, "Admin", "Author")
			admin, author := s.members[0], s.members[1]
			testutil.PanicOnError(admin.SetGroupTimer(id, time.Hour))
			s.runUntilIdle()
			post := author.sendText(id, "post")
			fragment, writeFault := author.outbox.Entries[0].Fragments[0], faultAborted
			s.chooseFault = func(m *member) fault {
				return map[bool]fault{true: writeFault}[m == author && fragment.AttemptRound == s.round]
			}
			s.runRounds(20)
			author.isOffline = true
			s.runRounds(20)
			backupRound := s.round
			s.runRounds(100)
			testutil.PanicOnError(admin.SetGroupTimer(id, 2*time.Hour))
			s.sendDelivered(admin, id, "earlier")
			author.isOffline, writeFault = false, faultRepliesLost
			s.runUntil(func() bool { return len(admin.listTexts(id)) == 2 })
			s.chooseFault = func(m *member) fault { return map[*member]fault{author: faultRepliesLost}[m] }
			s.runRounds(laterRoundCount)
			s.chooseFault = nil
			s.expectTexts(admin, id, "earlier", "post")
			expectEqual(t, "the timer before the loss", admin.getMessage(post).TimerSeconds, 7200)
			s.restoreServers(backupRound)
			s.runOnly(s.members...)
			for _, m := range s.members {
				s.expectTexts(m, id, "earlier", "post")
				expectEqual(t, "the timer of "+m.env.Profile.Name, m.getMessage(post).TimerSeconds, 7200)
			}
		})
	}
}
