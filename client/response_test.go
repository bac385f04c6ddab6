package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
)

func (m *member) createPoll(conversationID string) Message {
	return testutil.RequireValue(m.CreatePoll(conversationID, " Strike? ", []string{"Yes", " No\r\n"}))
}

func (m *member) castVote(poll Message, option int) Message {
	return testutil.RequireValue(m.Vote(poll.ID, option))
}

func (m *member) sendReaction(message Message, emoji string) Message {
	return testutil.RequireValue(m.React(message.ID, emoji))
}

// formatTotals returns what every member must see of the responses to message.
func formatTotals(message Message) string {
	var totals []string
	for _, option := range cmp.Or(message.Poll, &Poll{}).Options {
		totals = append(totals, fmt.Sprint(option.Text, "=", option.VoteCount))
	}
	for _, reaction := range message.Reactions {
		totals = append(totals, fmt.Sprint(reaction.Emoji, "=", reaction.Count))
	}
	if message.LacksResponses {
		totals = append(totals, "incomplete")
	}
	return strings.Join(totals, " ")
}

func (s *simulation) expectTotals(message Message, expected string, members ...*member) {
	s.t.Helper()
	for _, m := range members {
		expectEqual(s.t, "totals of "+m.GetProfile().Name, formatTotals(m.getMessage(message)), expected)
		s.expectReportable(m, message.ConversationID)
	}
}

// newPollGroup returns a group of three, whose admin alice has posted poll.
func newPollGroup(t tester) (s *simulation, alice, bob, carol *member, poll Message) {
	s = newSimulation(t)
	alice, bob, carol = s.addMember("Alice"), s.addMember("Bob"), s.addMember("Carol")
	poll = alice.createPoll(s.createGroup(alice, bob, carol))
	s.runUntilIdle()
	return s, alice, bob, carol, poll
}

func TestEachMembersLastResponseCounts(t *testing.T) {
	runInChatAndGroup(t, func(t *testing.T, s *simulation, alice, bob *member, id string) {
		poll := alice.createPoll(id)
		s.runUntilIdle()
		alice.castVote(poll, 1)
		bob.castVote(poll, 1)
		alice.sendReaction(poll, "❤️")
		threat := bob.sendReaction(poll, "🔪")
		s.runUntilIdle()
		s.expectTotals(poll, "Yes=2 No=0 ❤️=1 🔪=1", alice, bob)
		bob.castVote(poll, 2)
		bob.sendReaction(poll, " ❤\n")
		s.runUntilIdle()
		s.expectTotals(poll, "Yes=1 No=1 ❤️=2", alice, bob)
		expectEqual(t, "OwnVote", bob.getMessage(poll).Poll.OwnVote, 2)
		bob.castVote(poll, 0)
		bob.sendReaction(poll, "")
		s.runUntilIdle()
		s.expectTotals(poll, "Yes=1 No=0 ❤️=1", alice, bob)
		expectEqual(t, "IsOwn", [2]bool{alice.getMessage(poll).Reactions[0].IsOwn, bob.getMessage(poll).Reactions[0].IsOwn}, [2]bool{true, false})
		expectEqual(t, "unread count", alice.findConversation(id).UnreadCount, 0)
		expectEqual(t, "matches of an option", bob.countMatches("yes"), 1)
		s.expectTexts(bob, id, "Strike?")

		isThreat := func(response Response) bool {
			return response.ID == threat.ID && response.IsReplaced && response.SenderName == "Bob"
		}
		expectEqual(t, "the withdrawn reaction is listed",
			slices.ContainsFunc(testutil.RequireValue(alice.ListResponses(poll.ID)), isThreat), true)
		s.skipDaysWithExpiry(20)
		s.skipDaysWithExpiry(20)
		expectEqual(t, "tables with the withdrawn reaction", string(alice.listTablesWith("🔪")), "")
		s.expectTotals(poll, "Yes=1 No=0 ❤️=1", alice, bob)
	})
}

func TestInvalidPollsAndResponsesAreRefused(t *testing.T) {
	s, alice, bob, _, poll := newPollGroup(t)
	id := poll.ConversationID
	text := s.sendDelivered(alice, id, "text")
	for _, err := range []error{
		getError(bob.Vote(poll.ID, 3)), getError(bob.Vote(poll.ID, -1)), getError(bob.Vote(text.ID, 1)),
		getError(bob.React(text.ID, "+1")), getError(bob.React(text.ID, "👍👍")),
		getError(bob.CreatePoll(id, "Strike?", []string{"Yes", "yes "})), getError(bob.CreatePoll(id, "Strike?", []string{"Yes"})),
	} {
		expectError(t, err, ErrInvalidArgument)
	}
	expectError(t, getError(alice.EditMessage(poll.ID, "Pay?")), ErrNotAllowed)

	// Bob has proved his key, so only a check of each response's own proof gives every member the same result.
	testutil.PanicOnError(bob.updateConversation(id, func(conversation *schema.Conversation) error {
		route := schema.Route{Kind: schema.RouteResponse, Key: schema.DeriveResponseKey(conversation.Group.State.Key)}
		forge := func(content franking.Content, route schema.Route, hasProof bool) {
			action := schema.Message{Content: content, Target: bob.messages.FindMessage(schema.ParseID(poll.ID)).GetReference(), Option: 1}
			payload := action.BuildPayload()
			if hasProof {
				payload.AuthorProof = authentication.ProveAuthor(&bob.env.Profile, conversation)
			}
			bob.outbox.EnqueueEnvelope(conversation, route, bob.composer.SealPayload(conversation, payload), payload)
		}
		forge(franking.Content{Kind: franking.KindVote}, route, false)
		forge(franking.Content{Kind: franking.KindVote}, schema.Route{Kind: schema.RoutePost}, true)
		forge(franking.Content{Kind: franking.KindReaction, Text: "words"}, route, true)
		forge(franking.Content{Kind: franking.KindText, Text: "misplaced"}, route, true)
		forge(franking.Content{Kind: franking.KindReaction, Text: "👍"}, route, true)
		return nil
	}))
	s.runUntilIdle()
	s.expectTotals(poll, "Yes=0 No=0 👍=1", s.members...)
	s.expectTexts(alice, id, "Strike?", "text")
}

func TestMembersOfAnAnnouncementOnlyGroupRespond(t *testing.T) {
	s, alice, bob, _, poll := newPollGroup(t)
	testutil.PanicOnError(alice.SetAnnouncementOnly(poll.ConversationID, true))
	s.runUntilIdle()
	bob.castVote(poll, 2)
	bob.sendReaction(poll, "👍")
	s.runUntilIdle()
	s.expectTotals(poll, "Yes=0 No=1 👍=1", s.members...)
}

func TestBlockHidesReactionsAndChangesNoTotalOfVotes(t *testing.T) {
	s, alice, bob, carol, poll := newPollGroup(t)
	carol.setMemberBlocked(bob, true)
	s.runRounds(4)
	bob.castVote(poll, 1)
	bob.sendReaction(poll, "🔪")
	s.runUntilIdle()
	s.expectTotals(poll, "Yes=1 No=0 🔪=1", alice, bob)
	s.expectTotals(poll, "Yes=1 No=0", carol)
}

func TestAbsentMemberCountsTheVotesOfEachVersionAndNoneAfterARemoval(t *testing.T) {
	outcomes := map[bool]bool{}
	for offset := range 6 {
		s, alice, bob, carol, poll := newPollGroup(t)
		id := poll.ConversationID
		carol.isOffline = true
		bob.castVote(poll, 1)
		s.runUntilIdle()
		alice.castVote(poll, 1) // It is sealed before the addition.
		s.joinGroup(id, alice, s.addMember("Dan"))
		testutil.PanicOnError(alice.RemoveGroupMember(id, bob.GetProfile().Member))
		s.runRounds(offset)
		racing, err := bob.Vote(poll.ID, 2)
		s.runUntilIdle()
		isInTime := err == nil && bob.getState(racing) == MessageDelivered
		outcomes[isInTime] = true
		s.returnOnLowData(carol, time.Hour, 1)
		carol.castVote(poll, 2)
		s.runUntilIdle()
		s.expectTotals(poll, map[bool]string{true: "Yes=1 No=2", false: "Yes=2 No=1"}[isInTime], alice, carol)
		expectEqual(t, "a former member's total is incomplete", bob.getMessage(poll).LacksResponses, true)
	}
	expectEqual(t, "count of the race's outcomes", len(outcomes), 2)
}

func TestVotesSurviveARestoreOfTheServersOrOfAProfile(t *testing.T) {
	s, alice, bob, carol, poll := newPollGroup(t)
	backup, backupRound := bob.takeBackup(), s.round
	carol.isOffline = true
	bob.castVote(poll, 1)
	s.joinGroup(poll.ConversationID, alice, s.addMember("Dan"))
	alice.castVote(poll, 2)
	s.runUntilIdle()
	s.restoreServers(backupRound)
	s.runOnly(s.members...)
	s.expectTotals(poll, "Yes=1 No=1", alice, bob, carol)
	bob = s.replaceProfile(bob, backup)
	s.runUntilIdle()
	s.expectTotals(poll, "Yes=1 No=1", bob)
	expectEqual(t, "OwnVote", bob.getMessage(poll).Poll.OwnVote, 1)
}

func TestLargestResponseHasOneRecord(t *testing.T) {
	s, _, bob, _, poll := newPollGroup(t)
	testutil.PanicOnError(bob.SetDisplayName(strings.Repeat("n", 40)))
	s.runUntilIdle()
	bob.sendReaction(poll, "👩🏽‍❤️‍💋‍👨🏿")
	expectEqual(t, "the response has a name", bob.outbox.Entries[0].Name, bob.GetProfile().Name)
	expectEqual(t, "record count", len(bob.outbox.Entries[0].Fragments), 1)
}

func TestVoteThatIsStoredAfterItsAuthorsRemovalFails(t *testing.T) {
	s, alice, bob, carol, poll := newPollGroup(t)
	testutil.PanicOnError(alice.RemoveGroupMember(poll.ConversationID, bob.GetProfile().Member))
	bob.isOffline = true
	s.runRounds(6)
	vote := bob.castVote(poll, 1)
	bob.isOffline = false
	s.runUntilIdle()
	expectEqual(t, "state", bob.getState(vote), MessageFailed)
	s.expectTotals(poll, "Yes=0 No=0", alice, carol)
	s.expectTotals(poll, "Yes=0 No=0 incomplete", bob)
}
